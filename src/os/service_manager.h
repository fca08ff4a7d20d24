// Tells systemd, if it started this process, that it is ready, alive or stopping (see sd_notify(3)).
#pragma once

#include <deque>
#include <string>
#include <string_view>

#include "base/time.h"
#include "os/fd.h"

namespace quorate::os {

class ServiceManager {
 public:
  ServiceManager();

  void notify(std::string_view state);
  // Sends what the manager's socket had no room for, feeds the watchdog, and returns when it is next due.
  Instant tick(Instant now);

 private:
  void send_waiting();

  std::deque<std::string> waiting_;
  std::string path_;
  Fd socket_;
  Duration feed_every_{};
  Instant next_feed_ = kNever;
};

}  // namespace quorate::os
