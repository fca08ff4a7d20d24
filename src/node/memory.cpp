#include "node/memory.h"

#include <fcntl.h>
#include <jemalloc/jemalloc.h>
#include <sched.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/syscall.h>

#include <algorithm>
#include <array>
#include <csignal>
#include <filesystem>
#include <fstream>

#pragma weak mallctl  // Sanitizers and unit tests run without jemalloc.

namespace quorate::node {
namespace {

// jemalloc maps ever larger regions as a heap grows, and reaches this size at about 32 MB.
constexpr std::size_t kLeastHugeRegion = 8 << 20;

extent_hooks_t* plain_hooks = nullptr;

void* map_region(extent_hooks_t* /*hooks*/, void* at, std::size_t size, std::size_t alignment, bool* zero,
                 bool* commit, unsigned arena) {
  void* const region = plain_hooks->alloc(plain_hooks, at, size, alignment, zero, commit, arena);
  if (region != nullptr && size >= kLeastHugeRegion) ::madvise(region, size, MADV_HUGEPAGE);
  return region;
}

std::uint64_t page_size() { return ::sysconf(_SC_PAGESIZE); }

// A file that is missing or says "max" sets no limit.
std::uint64_t limit_in(const std::filesystem::path& file) {
  std::uint64_t bytes = 0;
  return std::ifstream(file) >> bytes ? bytes : UINT64_MAX;
}

std::uint64_t control_group_limit() {
  std::uint64_t least = UINT64_MAX;
  std::ifstream groups("/proc/self/cgroup");
  for (std::string line; std::getline(groups, line);) {
    const bool unified = line.starts_with("0::");
    if (!unified && line.find(":memory:") == std::string::npos) continue;
    const std::filesystem::path root = unified ? "/sys/fs/cgroup" : "/sys/fs/cgroup/memory";
    for (std::filesystem::path group = line.substr(line.find(":/") + 2);; group = group.parent_path()) {
      least = std::min(least, limit_in(root / group / (unified ? "memory.max" : "memory.limit_in_bytes")));
      if (!group.has_relative_path()) break;
    }
  }
  return least;
}

// It shares the creating thread's thread-local storage, so it makes bare system calls only.
__attribute__((no_sanitize("address", "thread", "undefined"))) int keep_heap(void* argument) {
  const auto pipe = reinterpret_cast<std::intptr_t>(argument);
  ::syscall(SYS_dup3, pipe, STDIN_FILENO, 0);
  // Holding on to the node's sockets would be worse than being of no use.
  if (::syscall(SYS_close_range, STDIN_FILENO + 1, ~0U, 0) < 0) return 0;
  ::syscall(SYS_setsid);
  ::syscall(SYS_prctl, PR_SET_NAME, "quorate-heap");
  char byte = 0;
  ::syscall(SYS_read, STDIN_FILENO, &byte, 1);
  return 0;
}

}  // namespace

std::uint64_t memory_allowed() {
  std::uint64_t least = std::min(::sysconf(_SC_PHYS_PAGES) * page_size(), control_group_limit());
  for (const auto resource : {RLIMIT_AS, RLIMIT_DATA}) {
    rlimit limit{};
    if (::getrlimit(resource, &limit) == 0) least = std::min(least, limit.rlim_cur);
  }
  return least;
}

std::uint64_t resident_memory() {
  std::uint64_t mapped = 0;
  std::uint64_t resident = 0;
  std::ifstream("/proc/self/statm") >> mapped >> resident;
  return resident * page_size();
}

void grow_heap_in_huge_pages() {
  constexpr const char* kMainThreadsHooks = "arena.0.extent_hooks";
  std::size_t size = sizeof(void*);
  if (mallctl == nullptr || mallctl(kMainThreadsHooks, &plain_hooks, &size, nullptr, 0) != 0) return;
  static extent_hooks_t hooks = *plain_hooks;
  hooks.alloc = map_region;
  extent_hooks_t* replacement = &hooks;
  mallctl(kMainThreadsHooks, nullptr, nullptr, &replacement, size);
}

os::Fd start_heap_keeper() {
  alignas(16) static std::array<char, 16 << 10> stack;
  std::array<int, 2> ends{};
  if (::pipe2(ends.data(), O_CLOEXEC) < 0) return {};
  const os::Fd reader(ends[0]);
  // NOLINTNEXTLINE(performance-no-int-to-ptr)
  ::clone(keep_heap, stack.data() + stack.size(), CLONE_VM | SIGCHLD,
          reinterpret_cast<void*>(std::intptr_t{ends[0]}));
  return os::Fd(ends[1]);
}

}  // namespace quorate::node
