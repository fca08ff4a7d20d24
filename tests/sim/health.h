// What a cluster at full strength looks like. Each function returns the first thing amiss, if any.
#pragma once

#include <optional>

#include "sim/world.h"

namespace quorate::sim {

// Every node runs, every shard has all its copies, no slot is moving, and every seat is held by a live run.
std::optional<Violation> weakness(const World& world);
// With no traffic: copies are identical, every node routes by the newest records, and nothing has piled up.
std::optional<Violation> disagreement(const World& world);

struct RollHealth {
  unsigned seats = 0;  // Of the newest roll that a live node knows.
  unsigned live = 0;
  bool known_to_all = true;
  bool past_proof = false;  // S13 allows the cluster to wait for an operator.

  bool has_majority() const { return 2 * live > seats; }
};
RollHealth roll_health(const World& world);
// Some shard has no primary, and S14 and R3 excuse it from coming back with no operator.
bool a_shard_is_past_proof(const World& world);
// A node of this map for which a shard that is short of copies may wait: it was outside the record, and its
// folder has been emptied with no node born at its address (R3).
std::optional<NodeId> lost_outsider(const World& world, const cluster::Map& map);

// What a cluster that has come to rest has left undone.
std::optional<Violation> loose_end(const World& world);

}  // namespace quorate::sim
