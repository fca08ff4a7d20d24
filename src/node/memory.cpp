#include "node/memory.h"

#include <fcntl.h>
#include <sched.h>
#include <sys/prctl.h>
#include <sys/syscall.h>

#include <array>
#include <csignal>
#include <fstream>

namespace quorate::node {
namespace {

std::uint64_t page_size() { return ::sysconf(_SC_PAGESIZE); }

struct Keeper {
  struct Mapping {
    void* start;
    std::size_t size;
  };
  int pipe;
  Mapping first, second;
  alignas(16) std::array<char, 16 << 10> stack;
};

// It shares the creating thread's thread-local storage, so it makes bare system calls only.
[[maybe_unused]] __attribute__((no_sanitize("address", "thread", "undefined"))) int keep_heap(
    void* argument) {
  const auto* const keeper = static_cast<const Keeper*>(argument);
  ::syscall(SYS_dup3, keeper->pipe, STDIN_FILENO, 0);
  // Holding on to the node's sockets would be worse than being of no use.
  if (::syscall(SYS_close_range, STDIN_FILENO + 1, ~0U, 0) < 0) return 0;
  ::syscall(SYS_setsid);
  ::syscall(SYS_prctl, PR_SET_NAME, "quorate-heap");
  char byte = 0;
  if (::syscall(SYS_read, STDIN_FILENO, &byte, 1) != 0) return 0;
  ::syscall(SYS_munmap, keeper->first.start, keeper->first.size);
  ::syscall(SYS_munmap, keeper->second.start, keeper->second.size);
  return 0;
}

}  // namespace

std::uint64_t resident_memory() {
  std::uint64_t mapped = 0;
  std::uint64_t resident = 0;
  std::ifstream("/proc/self/statm") >> mapped >> resident;
  return resident * page_size();
}

os::Fd start_heap_keeper(const std::array<std::span<std::byte>, 2>& socket_holders) {
  static Keeper keeper;
  std::array<int, 2> ends{};
  if (::pipe2(ends.data(), O_CLOEXEC) < 0) return {};
  const os::Fd reader(ends[0]);
  keeper.pipe = reader.get();
  keeper.first = {socket_holders[0].data(), socket_holders[0].size()};
  keeper.second = {socket_holders[1].data(), socket_holders[1].size()};
#ifndef __SANITIZE_THREAD__  // ThreadSanitizer takes this for a fork, and crashes.
  ::clone(keep_heap, keeper.stack.data() + keeper.stack.size(), CLONE_VM | SIGCHLD, &keeper);
#endif
  return os::Fd(ends[1]);
}

}  // namespace quorate::node
