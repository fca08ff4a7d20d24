// Memory that begins at a page, which a disk can read and write directly.
#pragma once

#include <memory>
#include <string_view>

#include "os/pages.h"

namespace quorate::storage {

inline constexpr std::size_t kPageBytes = os::kSmallPageBytes;

struct FreePages {
  std::size_t bytes = 0;
  void operator()(char* pages) const;
};
using Pages = std::unique_ptr<char, FreePages>;

// Throws std::bad_alloc. Megabytes come on huge pages, because the kernel pins each page of a direct
// transfer. Their first touch is slow, so they are not for a data thread that serves clients.
Pages allocate_pages(std::size_t bytes);

// That many zeros, which take no memory.
inline constexpr std::size_t kZeroBytes = 2 << 20;
std::string_view zero_pages();

}  // namespace quorate::storage
