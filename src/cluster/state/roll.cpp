#include "cluster/state/roll.h"

#include <algorithm>

#include "cluster/state/node_entry.h"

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

std::uint64_t Roll::slow_clock_from() const {
  if (level < kFifthProtocolLevel || ballot_number < kFirstClockNumber) return 0;
  return slow_from != 0 ? slow_from : ballot_number;
}

Roll Roll::after(const Renewal& renewal) const {
  Roll next{renewal.next_roll(),   replicas, renewal.seated,  renewal.margin,
            renewal.ballot_number, floors,   renewal.pending, std::max(level, renewal.level)};
  // A renewal that a voter stored under an older release may have been chosen, and must give the same roll.
  const std::uint64_t first_by_clock =
      next.level < kFourthProtocolLevel ? kFirstClockNumber : kFirstSlowNumber;
  next.cold_from = renewal.cold && next.ballot_number >= first_by_clock ? next.ballot_number : cold_from;
  next.recovered = recovered && next.cold_floor() == cold_floor();
  if (next.cold_floor() == cold_floor()) {
    next.remembers_from = remembers_from;
  } else if (renewal.sound) {
    next.remembers_from = remembers_from.value_or(cold_floor());
  }
  next.survivors = survivors;
  next.slow_from = slow_clock_from();
  for (std::size_t seat = 0; seat < seats.size(); ++seat) {
    if (!std::ranges::binary_search(renewal.unseated, seat)) next.seats.push_back(seats[seat]);
  }
  std::ranges::sort(next.seats);
  for (const Epoch epoch : renewal.floors) {
    const std::size_t shard = shard_of(epoch).value;
    if (next.floors.size() <= shard) next.floors.resize(shard + 1);
    next.floors[shard] = ballot_number_of(epoch);
  }
  return next;
}

bool Roll::valid() const {
  const auto out_of_order = [](const Seat& left, const Seat& right) { return left.node >= right.node; };
  return replicas <= kMaxReplicas && floors.size() <= kMaxShards && seats.size() <= kMaxNodes &&
         seats.empty() == (number == 0) && std::ranges::adjacent_find(seats, out_of_order) == seats.end();
}

}  // namespace quorate::cluster
