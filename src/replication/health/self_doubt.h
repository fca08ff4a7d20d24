// When a primary whose every round is late should have its peers check whether the fault is its own. Plain
// load looks the same from here, so it asks ever more seldom while nothing changes.
#pragma once

#include <optional>

#include "replication/control.h"
#include "replication/timing.h"

namespace quorate::replication {

class SelfDoubt {
 public:
  explicit SelfDoubt(const Timing& timing) : timing_(timing) {}

  // Takes the wait that every follower showed in a slice. Each returns what to report now, if anything.
  std::optional<Symptom> observe(Duration wait, bool all_quiet, Instant now);
  std::optional<Symptom> found(Symptom symptom, Instant now) { return report(symptom, {}, now); }
  // Until then the trouble is new, and its examination may still be going on.
  Instant fresh_until() const { return began_at_ + timing_.doubt_again; }

 private:
  std::optional<Symptom> report(Symptom symptom, Duration wait, Instant now);

  static constexpr int kWorse = 3;  // A trouble is another if it is so many times greater.

  const Timing& timing_;
  Duration late_for_{};  // Late slices add to it, and prompt ones take away.
  Instant observed_at_{};
  Instant prompt_at_{};  // When no lateness was left.
  Instant mild_at_{};    // When a wait was near the margin.
  Symptom reported_{};
  Duration reported_wait_{};
  Instant reported_at_{};
  Instant began_at_{};
  Duration pause_{};
};

}  // namespace quorate::replication
