#include "cluster/state/tally.h"

#include "base/testing.h"

namespace quorate::cluster {

void Tally::count(std::size_t seat, Voice voice) {
  if (QUORATE_BROKEN("S13_by_seat") && has(seat) && voice != Voice::kSeated) {
    seat = (std::ranges::find(voices_, Voice::kNone) - voices_.begin()) % voices_.size();
  }
  voices_[seat] = std::max(voices_[seat], voice);
}

std::size_t Tally::at_least(Voice voice) const {
  return std::ranges::count_if(voices_, [voice](Voice given) { return given >= voice; });
}

bool Tally::majority() const {
  if (QUORATE_BROKEN("S8_majority"))
    return at_least(Voice::kSeated) >= std::max<std::size_t>(voices_.size() / 2, 1);
  return at_least(Voice::kSeated) > voices_.size() / 2;
}

bool Tally::renewal_quorum() const {
  if (majority()) return true;
  if (QUORATE_BROKEN("S13_margin")) return total() > voices_.size() / 2;
  if (QUORATE_BROKEN("S13_doubtful")) return total() >= cold_quorum(voices_.size(), margin_);
  // The margin is for disks that are old unawares. Those known to be old must not be needed to meet every
  // majority.
  return total() >= cold_quorum(voices_.size(), margin_) &&
         at_least(Voice::kRestarted) >= (voices_.size() + 1) / 2;
}

std::vector<NodeId> Tally::voters(const Roll& roll) const {
  std::vector<NodeId> nodes;
  for (std::size_t seat = 0; seat < voices_.size(); ++seat) {
    if (has(seat)) nodes.push_back(roll.seats[seat].node);
  }
  return nodes;
}

}  // namespace quorate::cluster
