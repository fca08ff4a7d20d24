// Memory that begins at a page, which a disk can read and write directly.
#pragma once

#include <memory>
#include <new>

namespace quorate::storage {

inline constexpr std::size_t kPageBytes = 4096;

struct FreePages {
  void operator()(char* pages) const { ::operator delete(pages, std::align_val_t(kPageBytes)); }
};
using Pages = std::unique_ptr<char, FreePages>;

inline Pages allocate_pages(std::size_t bytes) {
  return Pages(static_cast<char*>(::operator new(bytes, std::align_val_t(kPageBytes))));
}

}  // namespace quorate::storage
