#include "storage/pages.h"

#include <sys/mman.h>

#include <new>

namespace quorate::storage {
namespace {

bool is_huge(std::size_t bytes) { return bytes > os::kHugePageBytes; }

// Linux then aligns the mapping to huge pages.
std::size_t mapped_bytes(std::size_t bytes) { return bytes + -bytes % os::kHugePageBytes; }

}  // namespace

void FreePages::operator()(char* pages) const {
  if (!is_huge(bytes)) return ::operator delete(pages, std::align_val_t(kPageBytes));
  ::munmap(pages, mapped_bytes(bytes));
}

std::string_view zero_pages() {
  alignas(kPageBytes) static char zeros[kZeroBytes];
  return {zeros, kZeroBytes};
}

Pages allocate_pages(std::size_t bytes) {
  if (!is_huge(bytes))
    return {static_cast<char*>(::operator new(bytes, std::align_val_t(kPageBytes))), {bytes}};
  void* const pages =
      ::mmap(nullptr, mapped_bytes(bytes), PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (pages == MAP_FAILED) throw std::bad_alloc();
  ::madvise(pages, mapped_bytes(bytes), MADV_HUGEPAGE);
  return {static_cast<char*>(pages), {bytes}};
}

}  // namespace quorate::storage
