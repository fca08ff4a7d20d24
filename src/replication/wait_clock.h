// Times a primary's waits for others. It stands still while they are excused, as they are when the primary
// itself has stalled. So an excuse takes its own length off a wait, and no more.
#pragma once

#include <algorithm>

#include "base/time.h"

namespace quorate::replication {

class WaitClock {
 public:
  // Only differences between readings mean anything.
  Duration read(Instant now) const { return std::max(now, excused_until_).time_since_epoch() - excused_; }
  Instant excused_until() const { return excused_until_; }

  void excuse(Instant from, Instant until) {
    if (until <= excused_until_) return;
    excused_ += until - std::max(from, excused_until_);
    excused_until_ = until;
  }

 private:
  Instant excused_until_{};
  Duration excused_{};
};

}  // namespace quorate::replication
