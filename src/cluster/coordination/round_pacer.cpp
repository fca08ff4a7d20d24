#include "cluster/coordination/round_pacer.h"

namespace quorate::cluster {
namespace {

constexpr std::size_t kRoundsInFlight = 2;
constexpr std::size_t kRoundsRemembered = 8;

}  // namespace

Instant RoundPacer::next_round_at(std::size_t seats) const {
  if (unanswered_.size() < kRoundsInFlight)
    return sent_at_ + std::max<Duration>(timing_.round_gap_per_seat * seats, round_trip_ / 2);
  // Each further round that goes unanswered triples the wait.
  Duration wait = timing_.repeat_first + 2 * round_trip_;
  for (std::size_t more = kRoundsInFlight; more < unanswered_.size(); ++more) wait *= 3;
  return sent_at_ + std::min(wait, timing_.round_gap_longest);
}

void RoundPacer::sent(std::size_t addressees, Duration expected_round_trip, Instant now) {
  // After a rest, what went unanswered before says nothing.
  if (now > sent_at_ + timing_.petition_lasts) {
    unanswered_.clear();
    round_trip_ = expected_round_trip;
  }
  sent_at_ = now;
  if (addressees == 0) return;
  if (unanswered_.size() == kRoundsRemembered) unanswered_.pop_front();
  unanswered_.push_back({++last_number_, now, addressees});
}

void RoundPacer::answered(std::uint64_t number, const NodeId& by, Instant now) {
  const auto round = std::ranges::find(unanswered_, number, &Round::number);
  if (round == unanswered_.end()) return;
  round->answered.insert(by);
  if (3 * round->answered.size() < round->addressees) return;
  round_trip_ = now - round->sent_at;
  unanswered_.erase(unanswered_.begin(), round + 1);
}

}  // namespace quorate::cluster
