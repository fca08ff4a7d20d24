#include "cluster/roll.h"

#include <algorithm>

#include "base/testing.h"
#include "cluster/node_entry.h"

namespace quorate::cluster {

std::optional<std::size_t> Roll::seat_of(const NodeId& node) const {
  const auto found = std::ranges::lower_bound(seats, node, {}, &Seat::node);
  if (found == seats.end() || found->node != node) return std::nullopt;
  return found - seats.begin();
}

bool Roll::seats_run(const NodeId& node, RunId run) const {
  const auto seat = seat_of(node);
  return seat && seats[*seat].run == run;
}

Epoch Roll::floor(ShardId shard) const {
  return shard.value < floors.size() && floors[shard.value] ? make_epoch(floors[shard.value], shard)
                                                            : Epoch();
}

const Record* Roll::pending_for(ShardId shard) const {
  const auto found = std::ranges::find(pending, shard, &Record::shard);
  return found == pending.end() ? nullptr : &*found;
}

Roll Roll::after(const Renewal& renewal) const {
  Roll next{renewal.number, replicas, renewal.seated, renewal.margin, renewal.round, floors, renewal.pending};
  for (std::size_t seat = 0; seat < seats.size(); ++seat) {
    if (!std::ranges::binary_search(renewal.unseated, seat)) next.seats.push_back(seats[seat]);
  }
  std::ranges::sort(next.seats);
  for (const Epoch epoch : renewal.floors) {
    const std::size_t shard = shard_of(epoch).value;
    if (next.floors.size() <= shard) next.floors.resize(shard + 1);
    next.floors[shard] = round_of(epoch);
  }
  return next;
}

bool Roll::valid() const {
  const auto out_of_order = [](const Seat& left, const Seat& right) { return left.node >= right.node; };
  return replicas <= kMaxReplicas && floors.size() <= kMaxShards && seats.size() <= kMaxNodes &&
         seats.empty() == (number == 0) && std::ranges::adjacent_find(seats, out_of_order) == seats.end();
}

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
