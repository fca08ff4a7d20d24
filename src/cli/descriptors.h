// Prepares the process's table of descriptors.
#pragma once

#include <fcntl.h>

#include <algorithm>

#include "os/socket.h"

namespace quorate::cli {

// A standard stream that is closed would leave its number to the next file or socket, which would then get
// the log.
inline void open_standard_streams() {
  for (const int stream : {STDIN_FILENO, STDOUT_FILENO, STDERR_FILENO}) {
    if (::fcntl(stream, F_GETFD) < 0) os::checked(::open("/dev/null", O_RDWR), "opening /dev/null");
  }
}

// Linux doubles the table as it fills. With threads, each doubling waits for an RCU grace period, tens of
// milliseconds, and would do so just as clients crowd onto a new primary. This grows the table now, once.
// It takes eight bytes of the kernel's memory for each descriptor.
inline void reserve_descriptors() {
  constexpr std::size_t kMax = 128 << 10;
  const int highest = static_cast<int>(std::min(os::raise_descriptor_limit(), kMax)) - 1;
  const os::Fd any(::open("/", O_PATH | O_CLOEXEC));
  const os::Fd last(::fcntl(any.get(), F_DUPFD_CLOEXEC, highest));
}

}  // namespace quorate::cli
