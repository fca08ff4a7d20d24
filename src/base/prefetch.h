// Asks the processor to start loading memory that will be read soon.
#pragma once

#include <bit>
#include <cstddef>

namespace quorate {

// The address need not be valid.
inline void prefetch(const void* address) {
  __builtin_prefetch(address);
  // GCC deletes calls to a function that only prefetches, judging it to have no effect.
  asm volatile("");
}

inline void prefetch_bytes(const void* start, std::size_t size) {
  for (std::size_t offset = 0; offset < size; offset += 64)
    prefetch(std::bit_cast<const void*>(std::bit_cast<std::size_t>(start) + offset));
}

}  // namespace quorate
