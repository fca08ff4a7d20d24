#include "cluster/state/tally.h"

#include <utility>

#include "base/testing.h"

namespace quorate::cluster {

void Tally::count(std::size_t seat, Voice voice, bool receipt, Standing standing) {
  if (QUORATE_BROKEN("S13_by_seat") && has(seat) && voice != Voice::kSeated) {
    seat = (std::ranges::find(voices_, Voice::kNone) - voices_.begin()) % voices_.size();
  }
  voices_[seat] = std::max(voices_[seat], voice);
  if (voice == Voice::kSeated || (voice == Voice::kRestarted && receipt)) sure_[seat] = true;
  if (voice == Voice::kSeated) standing = Standing::kTrusted;
  if (voice >= Voice::kRestarted) standings_[seat] = std::max(standings_[seat], standing);
}

void Tally::count(const SeatSet& seats) {
  for (std::size_t seat = 0; seat < voices_.size(); ++seat) {
    if (seats.contains(seat)) count(seat);
  }
}

std::size_t Tally::at_least(Voice voice) const {
  return std::ranges::count_if(voices_, [voice](Voice given) { return given >= voice; });
}

bool Tally::majority() const {
  if (QUORATE_BROKEN("S8_majority"))
    return at_least(Voice::kSeated) >= std::max<std::size_t>(voices_.size() / 2, 1);
  return at_least(Voice::kSeated) > voices_.size() / 2;
}

bool Tally::has_receipts() const {
  return receipts_count_ && std::cmp_greater(2 * std::ranges::count(sure_, true), sure_.size());
}

bool Tally::may_get_receipts() const {
  return 2 * (std::ranges::count(sure_, true) + sure_.size() - total()) > sure_.size();
}

bool Tally::is_sound() const {
  return std::cmp_greater(2 * std::ranges::count_if(standings_, cluster::is_sound), standings_.size());
}

bool Tally::is_trusted() const {
  return std::cmp_greater(2 * std::ranges::count(standings_, Standing::kTrusted), standings_.size());
}

bool Tally::enough_folders() const {
  return total() >= cold_quorum(voices_.size(), QUORATE_BROKEN("S13_margin") ? 0 : margin_);
}

// The margin is for folders that are old unawares, so those that are known to be bad do not count.
bool Tally::has_cold_quorum() const {
  return at_least(QUORATE_BROKEN("S13_doubtful") ? Voice::kDoubtful : Voice::kRestarted) >=
         cold_quorum(voices_.size(), QUORATE_BROKEN("S13_margin") ? 0 : margin_);
}

std::vector<NodeId> Tally::voters(const Roll& roll) const {
  std::vector<NodeId> nodes;
  for (std::size_t seat = 0; seat < voices_.size(); ++seat) {
    if (has(seat)) nodes.push_back(roll.seats[seat].node);
  }
  return nodes;
}

}  // namespace quorate::cluster
