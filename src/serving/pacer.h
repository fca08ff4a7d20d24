// Decides whether a primary should rest between rounds. A round costs the same however few commands it
// carries, so fewer and fuller ones save most of a shard's processor time at moderate loads.
//
// Resting pays only if other clients' requests arrive meanwhile. It would merely slow down clients that send
// their next request as soon as they have a reply, so it stops when they are more than a few.
#pragma once

#include <cstdint>

#include "base/eagerness.h"
#include "base/time.h"

namespace quorate::serving {

class Pacer {
 public:
  // A client has sent requests, this long after its last ones.
  void heard(Duration silence) { heard_.count(silence < Eagerness::kWithin); }
  // A gateway has sent these, and has said that its clients are not eager.
  void heard_of_patient_clients(std::int64_t requests) { heard_.arrivals += requests; }
  // The least time between rounds: `longest`, or none. Call it every turn.
  Duration pace(Duration longest, Instant now) {
    if (const Duration window = now - window_began_; window >= kWindow) {
      pays_ = heard_.arrivals * longest >= kFewestArrivals * window && heard_.is_rare();
      idle_ = heard_.arrivals == 0;
      window_began_ = now;
      heard_ = {};
    }
    return pays_ ? longest : Duration::zero();
  }
  // No client has sent anything lately.
  bool idle() const { return idle_ && heard_.arrivals == 0; }

 private:
  static constexpr Duration kWindow = 10ms;
  static constexpr std::int64_t kFewestArrivals = 1;  // In one rest, on average.

  Instant window_began_{};
  Eagerness heard_;
  bool pays_ = false;
  bool idle_ = true;
};

}  // namespace quorate::serving
