#include "replication/health/probation.h"

#include <algorithm>
#include <utility>

namespace quorate::replication {
namespace {

// So a node that is late a fifth of the time gets no nearer.
constexpr int kLatenessWeight = 4;

}  // namespace

void Probation::begin(const NodeId& node, bool proven_slow, Instant now) {
  std::erase_if(terms_,
                [&](const auto& term) { return now > term.second.observed_at + timing_.forgive_after; });
  Term& term = terms_[node];
  const Duration length =
      term.length == Duration::zero() && !proven_slow
          ? timing_.brief_probation
          : std::clamp(2 * term.length, timing_.first_probation, timing_.longest_probation);
  term = {length, length, now};
}

void Probation::start_over(const NodeId& node, Instant now) {
  Term& term = terms_[node];
  const Duration length = std::max(term.length, timing_.first_probation);
  term = {length, length, now};
}

void Probation::observe(const NodeId& node, bool kept_pace, Instant now) {
  if (!bars(node)) return;
  Term& term = terms_.at(node);
  const Duration passed =
      std::min(now - std::exchange(term.observed_at, now), timing_.heartbeat + timing_.idle_slice);
  term.left = std::min(kept_pace ? term.left - passed : term.left + kLatenessWeight * passed, term.length);
}

void Probation::meet(const NodeId& node, CopyId copy) {
  const auto found = terms_.find(node);
  if (found != terms_.end() && found->second.excused && found->second.excused != copy) terms_.erase(found);
}

bool Probation::bars(const NodeId& node) const {
  const auto found = terms_.find(node);
  return found != terms_.end() && found->second.left > Duration::zero();
}

}  // namespace quorate::replication
