#include "cluster/admin/need.h"

#include "base/testing.h"
#include "cluster/state/dead_shards.h"
#include "cluster/state/seating.h"

namespace quorate::cluster {
namespace {

std::optional<ShardId> shard_that_counts_on(const Map& map, const NodeEntry& node) {
  if (const Record* record = map.recorded(node.id)) return record->shard();
  if (const Record* logged = node.tail ? map.record(node.tail->shard) : nullptr;
      logged && (logged->logged_by(node.id) || is_dead(map, logged->shard())))
    return logged->shard();
  if (node.shard && is_dead(map, *node.shard)) return node.shard;
  if (node.idle_data && is_dead(map, node.idle_data->shard)) return node.idle_data->shard;
  return std::nullopt;
}

// Whether `node` may count on that voter. One that wants to go too meets this rule only once no record names
// it. If two then wait for each other, the one with the greater id stays, and says so.
bool outstays(const Map& map, const NodeEntry& voter, const NodeEntry& node) {
  return voter.staying() || map.recorded(voter.id) ||
         (voter.id > node.id &&
          std::ranges::count(voter.vitals.problems, Vitals::kNeededVote, &Vitals::Problem::kind) > 0);
}

// A roll of one or two seats can spare none and never could.
bool majority_rests_on(const Map& map, const NodeEntry& node) {
  const Roll& roll = map.roll();
  if (roll.majority() == roll.seats.size() || !is_able_voter(map, node) || able_voters(map) < roll.majority())
    return false;
  const std::size_t remaining = std::ranges::count_if(roll.seats, [&](const Seat& seat) {
    const NodeEntry* voter = map.node(seat.node);
    return voter && voter != &node && is_able_voter(map, *voter) && outstays(map, *voter, node);
  });
  return remaining < roll.majority();
}

}  // namespace

std::optional<Need> need_for(const Map& map, const NodeEntry& node) {
  if (const std::optional<ShardId> shard = shard_that_counts_on(map, node))
    return Need{Need::Kind::kCopy, *shard};
  if (!node.alive() || !map.roll().seat_of(node.id)) return std::nullopt;
  if (majority_rests_on(map, node) && !QUORATE_BROKEN("U2_vote")) return Need{Need::Kind::kVote};
  if (std::ranges::count(wanted_seats(map), node.id, &Seat::node) > 0) return std::nullopt;
  return Need{Need::Kind::kSeat};
}

}  // namespace quorate::cluster
