// Decides whether a primary should rest between rounds. A round costs the same however few commands it
// carries, so fewer and fuller ones save most of a shard's processor time at moderate loads.
//
// Resting pays only if other clients' requests arrive meanwhile. It would merely slow down clients that send
// their next request as soon as they have a reply, so it stops when they are more than a few.
#pragma once

#include <cstdint>

#include "base/time.h"

namespace quorate::serving {

class Pacer {
 public:
  // A client has sent requests, this long after its last ones.
  void heard(Duration silence) {
    ++arrivals_;
    eager_ += silence < kEagerWithin ? 1 : 0;
  }
  // The least time between rounds: `longest`, or none. Call it every turn.
  Duration pace(Duration longest, Instant now) {
    if (const Duration window = now - window_began_; window >= kWindow) {
      pays_ = arrivals_ * longest >= kFewestArrivals * window && eager_ * kArrivalsPerEager < arrivals_;
      idle_ = arrivals_ == 0;
      window_began_ = now;
      arrivals_ = eager_ = 0;
    }
    return pays_ ? longest : Duration::zero();
  }
  // No client has sent anything lately.
  bool idle() const { return idle_ && arrivals_ == 0; }

 private:
  static constexpr Duration kWindow = 10ms;
  static constexpr std::int64_t kFewestArrivals = 1;  // In one rest, on average.
  // A rest adds at most about a tenth to the cycle of a client that is slower than this.
  static constexpr Duration kEagerWithin = 3ms;
  static constexpr std::int64_t kArrivalsPerEager = 4;

  Instant window_began_{};
  std::int64_t arrivals_ = 0;
  std::int64_t eager_ = 0;
  bool pays_ = false;
  bool idle_ = true;
};

}  // namespace quorate::serving
