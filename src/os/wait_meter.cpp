#include "os/wait_meter.h"

#include <fcntl.h>

#include <array>
#include <cinttypes>
#include <cstdio>

namespace quorate::os {

WaitMeter::WaitMeter() : file_(::open("/proc/thread-self/schedstat", O_RDONLY | O_CLOEXEC)) {}

ProcessorWaits WaitMeter::read() const {
  std::array<char, 80> text{};
  std::uint64_t nanos = 0, count = 0;
  if (::pread(file_.get(), text.data(), text.size() - 1, 0) <= 0 ||
      std::sscanf(text.data(), "%*s %" SCNu64 " %" SCNu64, &nanos, &count) != 2)
    return {};
  return {Duration(nanos / 1000), count};
}

}  // namespace quorate::os
