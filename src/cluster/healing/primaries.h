// Plans the hand-overs that bring primaries to `primary-zone`, and spread them over racks and hosts. Each
// costs that shard's clients a reconnect, so it makes as few as it can, and leaves slight unevenness alone.
#pragma once

#include <vector>

#include "cluster/healing/census.h"

namespace quorate::cluster {

// One batch, which touches each host once at most.
std::vector<Directive> plan_hand_overs(const Map& map, const Census& census);

}  // namespace quorate::cluster
