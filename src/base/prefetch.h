// Asks the processor to start loading memory that will be read soon.
#pragma once

namespace quorate {

// The address need not be valid.
inline void prefetch(const void* address) {
  __builtin_prefetch(address);
  // GCC deletes calls to a function that only prefetches, judging it to have no effect.
  asm volatile("");
}

}  // namespace quorate
