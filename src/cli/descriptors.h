// Linux doubles a process's table of descriptors as it fills. With threads, each doubling waits for an RCU
// grace period, tens of milliseconds, and would do so just as clients crowd onto a new primary.
#pragma once

#include <fcntl.h>

#include <algorithm>

#include "os/socket.h"

namespace quorate::cli {

// Grows the table now, once. It takes eight bytes of the kernel's memory for each descriptor.
inline void reserve_descriptors() {
  constexpr std::size_t kMax = 128 << 10;
  const int highest = static_cast<int>(std::min(os::raise_descriptor_limit(), kMax)) - 1;
  const os::Fd any(::open("/", O_PATH | O_CLOEXEC));
  const os::Fd last(::fcntl(any.get(), F_DUPFD_CLOEXEC, highest));
}

}  // namespace quorate::cli
