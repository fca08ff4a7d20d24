#include "memory/meter.h"

#include <fcntl.h>
#include <linux/sock_diag.h>
#include <sys/socket.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cstdlib>
#include <cstring>
#include <utility>

// jemalloc's. Only the programs link that, and not under a sanitizer.
extern "C" __attribute__((weak)) int mallctl(const char* name, void* old, std::size_t* old_size, void* given,
                                             std::size_t given_size);

namespace quorate::memory {
namespace {

#if defined(__SANITIZE_ADDRESS__) || defined(__SANITIZE_THREAD__)
constexpr bool kResidentIsOurs = false;  // Most of it is the sanitizer's.
#else
constexpr bool kResidentIsOurs = true;
#endif

class KernelFigures {
 public:
  explicit KernelFigures(const os::Fd& file) {
    text_[std::max<ssize_t>(::pread(file.get(), text_.data(), text_.size() - 1, 0), 0)] = '\0';
  }
  std::size_t after(const char* name) const {
    const char* const at = std::strstr(text_.data(), name);
    return at == nullptr ? 0 : std::strtoull(at + std::strlen(name), nullptr, 10);
  }

 private:
  std::array<char, 16 << 10> text_;
};

}  // namespace

ProcessMeter::ProcessMeter()
    : status_(::open("/proc/self/status", O_RDONLY | O_CLOEXEC)),
      all_sockets_(::open("/proc/self/net/sockstat", O_RDONLY | O_CLOEXEC)) {}

Reading ProcessMeter::read(std::size_t descriptors) {
  const KernelFigures status(status_);
  if (kResidentIsOurs)
    reading_.process = (status.after("RssAnon:") + status.after("RssShmem:") + status.after("VmPTE:")) << 10;
  descriptors_.resize(std::max(descriptors_.size(), status.after("FDSize:")));
  for (std::size_t left = std::min(descriptors, descriptors_.size()); left > 0; --left) {
    next_ = (next_ + 1) % descriptors_.size();
    std::array<std::uint32_t, SK_MEMINFO_VARS> held{};
    socklen_t size = sizeof held;
    const bool is_socket =
        ::getsockopt(static_cast<int>(next_), SOL_SOCKET, SO_MEMINFO, held.data(), &size) == 0;
    // A Unix socket counts its output only as allocated.
    const std::uint32_t output = std::max(held[SK_MEMINFO_WMEM_QUEUED], held[SK_MEMINFO_WMEM_ALLOC]);
    note(next_, {is_socket, held[SK_MEMINFO_RMEM_ALLOC] + output, held[SK_MEMINFO_RMEM_ALLOC]});
  }
  const KernelFigures machine(all_sockets_);
  const std::size_t all =
      machine.after(" mem ") * ::getpagesize() + machine.after("used") * kKernelBytesPerSocket;
  reading_.unseen = all - std::min(all, reading_.used() - reading_.process);
  return reading_;
}

void ProcessMeter::note(std::size_t number, Descriptor latest) {
  const Descriptor before = std::exchange(descriptors_[number], latest);
  reading_.sockets += std::size_t{latest.is_socket} - std::size_t{before.is_socket};
  reading_.in_sockets += std::size_t{latest.bytes} - before.bytes;
  reading_.unread += std::size_t{latest.unread} - before.unread;
}

std::size_t ProcessMeter::in_socket(int socket) const {
  return static_cast<std::size_t>(socket) < descriptors_.size() ? descriptors_[socket].bytes : 0;
}

void ProcessMeter::abandon(int socket) {
  const linger at_once{.l_onoff = 1, .l_linger = 0};
  ::setsockopt(socket, SOL_SOCKET, SO_LINGER, &at_once, sizeof at_once);
  if (in_socket(socket) > 0) note(socket, {});
}

void ProcessMeter::return_freed_memory() {
  constexpr const char* kPurgeAllArenas = "arena.4096.purge";
  if (mallctl != nullptr) mallctl(kPurgeAllArenas, nullptr, nullptr, nullptr, 0);
}

}  // namespace quorate::memory
