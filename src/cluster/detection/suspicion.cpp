#include "cluster/detection/suspicion.h"

#include "base/testing.h"

namespace quorate::cluster {
namespace {

constexpr std::size_t kSampleSize = 8;
constexpr std::size_t kSampleVerdict = 5;

}  // namespace

bool Suspicion::needs_sample() const {
  if (!outbox_.large_roll() || reports_.total() >= kSampleVerdict) return false;
  if (!grounds_.shard_peer) return true;
  const bool wary = grounds_.wary || outbox_.is_rationed();
  return !grounds_.refused && (sampling_ || canvass_.repeated() || (wary && !grounds_.rack));
}

void Suspicion::start_asking() {
  sampling_ = false;
  canvass_.start(timing_.time_to_check(map_.seats(), grounds_.refused || grounds_.rack),
                 timing_.check_repeat_longest);
}

const Tally* Suspicion::count(const NodeId& reporter) {
  const Roll& roll = map_.roll();
  const auto seat = roll.seat_of(reporter);
  if (!seat || roll_ != roll.number) return nullptr;
  reports_.count(*seat);
  if (sampling_ && !needs_sample()) start_asking();
  return reports_.majority() ? &reports_ : nullptr;
}

const Tally* Suspicion::count(const Sender& from, const Ruling& ruling) {
  if (!canvass_.on(ruling) || from.roll != roll_ || roll_ != map_.roll().number) return nullptr;
  reports_.count(ruling.reported);
  return reports_.majority() ? &reports_ : nullptr;
}

// A dying process is silent before its port closes, and the voters need not wait out that silence.
void Suspicion::review(Grounds grounds) {
  const Roll& roll = map_.roll();
  const bool newly_refused = !std::exchange(grounds_, grounds).refused && grounds.refused;
  if (std::exchange(roll_, roll.number) == roll.number && !newly_refused) return;
  handed_over_ = false;
  since_ = timers_.now();
  reports_ = Tally(roll);
  start_asking();
}

void Suspicion::ask(const std::optional<Prepare>& prepare) {
  const Roll& roll = map_.roll();
  if (roll_ != roll.number) return;
  if (!canvass_.fire()) return;
  if (timers_.now() - since_ > timing_.reports_last) {
    QUORATE_PROBE("reports_expired");
    since_ = timers_.now();
    reports_ = Tally(roll);
  }
  std::vector<NodeId> voters;
  for (std::size_t seat = 0; seat < roll.seats.size(); ++seat) {
    if (!reports_.has(seat) && roll.seats[seat].node != suspect_.id) voters.push_back(roll.seats[seat].node);
  }
  sampling_ = needs_sample();
  if (sampling_) {
    QUORATE_PROBE("sample_asked");
    const std::size_t size = std::min(kSampleSize, voters.size());
    for (std::size_t i = 0; i < size; ++i) std::swap(voters[i], voters[i + random_.below(voters.size() - i)]);
    voters.resize(size);
  }
  const Check check{suspect_.id, suspect_.run, grounds_.refused, grounds_.rack,
                    sampling_ ? std::nullopt : prepare};
  if (sampling_ || !outbox_.large_roll() || std::exchange(handed_over_, true))
    return canvass_.ask(voters, check);
  outbox_.coordinators().keep_away_from(suspect_);
  canvass_.hand_over(check, grounds_.in_sync);
}

}  // namespace quorate::cluster
