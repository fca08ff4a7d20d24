#include "replication/health/self_doubt.h"

#include <algorithm>
#include <utility>

namespace quorate::replication {

std::optional<Symptom> SelfDoubt::observe(Duration wait, bool all_quiet, Instant now) {
  const Duration passed = std::min(now - std::exchange(observed_at_, now), wait + timing_.slice);
  const bool late = wait > timing_.slow_margin;
  late_for_ = std::clamp(late_for_ + (late ? passed : -passed), Duration::zero(), timing_.doubt_after);
  if (late_for_ == Duration::zero()) prompt_at_ = now;
  if (wait <= kWorse * timing_.slow_margin) mild_at_ = now;
  if (late_for_ < timing_.doubt_after) return std::nullopt;
  // Brief troubles that have passed are no reason to keep quiet about one that lasts.
  if (prompt_at_ > reported_at_ && now - mild_at_ >= kWorse * timing_.doubt_after) pause_ = {};
  return report(all_quiet ? Symptom::kNoAnswers : Symptom::kLateAnswers, wait, now);
}

std::optional<Symptom> SelfDoubt::report(Symptom symptom, Duration wait, Instant now) {
  const Duration since = now - reported_at_;
  const bool worse = symptom > reported_ || wait > kWorse * reported_wait_;
  if (since < (worse ? timing_.doubt_after : pause_)) return std::nullopt;
  const bool anew = worse || since > 2 * pause_;
  pause_ = anew ? timing_.doubt_again : std::min(2 * pause_, timing_.longest_doubt_pause);
  if (anew) began_at_ = now;
  reported_ = symptom;
  reported_wait_ = wait;
  reported_at_ = now;
  return symptom;
}

}  // namespace quorate::replication
