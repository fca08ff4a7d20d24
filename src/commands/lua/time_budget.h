// The processor time that one request, or its scripts, may use. Time for which the thread does not run is not
// counted, so a stall of the process or the machine stops no script.
#pragma once

#include <optional>

#include "commands/host.h"

namespace quorate::commands::lua {

// The cheap monotonic clock only says when it is worth reading the thread's own. So most scripts never read
// that, and the first millisecond is free.
class TimeBudget {
 public:
  void start(Host& host) {
    if (look_at_ == kNever) look_at_ = host.clock() + 1ms;
  }

  bool exceeds(Duration limit, Host& host) {
    const Instant now = host.clock();
    if (now < look_at_) return false;
    const Duration reading = host.processor_time();
    if (!first_reading_) first_reading_ = reading;
    const Duration left = limit - (reading - *first_reading_);
    look_at_ = now + left;
    return left <= Duration::zero();
  }

 private:
  Instant look_at_ = kNever;
  std::optional<Duration> first_reading_;
};

}  // namespace quorate::commands::lua
