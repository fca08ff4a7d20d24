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
  const auto first = std::bit_cast<std::size_t>(start);
  for (std::size_t line = first & ~std::size_t{63}; line < first + size; line += 64)
    prefetch(std::bit_cast<const void*>(line));
}

}  // namespace quorate
