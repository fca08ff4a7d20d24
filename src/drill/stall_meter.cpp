#include "drill/stall_meter.h"

#include <fcntl.h>

#include "os/clock.h"
#include "os/fd.h"

namespace quorate::drill {

StallMeter::StallMeter(const std::filesystem::path& dir) {
  os::Fd file(
      os::checked(::open((dir / "stall-meter").c_str(), O_WRONLY | O_CREAT | O_DSYNC | O_CLOEXEC, 0600),
                  "making a file in " + dir.string()));
  thread_ = std::jthread([this, file = std::move(file)](const std::stop_token& stop) {
    while (!stop.stop_requested()) {
      const Instant due = os::now() + 100ms;
      std::this_thread::sleep_until(due);
      std::ignore = ::write(file.get(), ".", 1);
      if (const check::Outage stall{due, os::now()}; stall.length() > longest_.length()) longest_ = stall;
    }
  });
}

check::Outage StallMeter::longest() {
  thread_ = {};
  return longest_;
}

}  // namespace quorate::drill
