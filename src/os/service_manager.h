// Tells systemd, if it started this process, that it is ready, alive or stopping (see sd_notify(3)).
#pragma once

#include <string>
#include <string_view>

#include "base/time.h"
#include "os/fd.h"

namespace quorate::os {

class ServiceManager {
 public:
  ServiceManager();

  void notify(std::string_view state) const;
  // Feeds the watchdog when that is due, and returns when it next is.
  Instant tick(Instant now);

 private:
  std::string path_;
  Fd socket_;
  Duration feed_every_{};
  Instant next_feed_ = kNever;
};

}  // namespace quorate::os
