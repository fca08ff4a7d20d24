// The longest of some waits, of which the older count for less and less.
#pragma once

#include "base/time.h"

namespace quorate::replication {

class RecentWorst {
 public:
  explicit RecentWorst(Duration half_life) : half_life_(half_life) {}

  void add(Duration wait, Instant now) {
    if (wait <= value(now)) return;
    worst_ = wait;
    at_ = now;
  }

  // In integers, so that a simulation is the same on every machine.
  Duration value(Instant now) const {
    const auto halvings = (now - at_) / half_life_;
    if (halvings > 30) return {};
    const Duration before = worst_ / (1 << halvings);
    return before - before * ((now - at_) % half_life_).count() / (2 * half_life_.count());
  }

 private:
  Duration half_life_;
  Duration worst_{};
  Instant at_{};
};

}  // namespace quorate::replication
