// Who must be heard before the roll is renewed, when its voters may have older folders (S13, R1, R2).
#pragma once

#include <set>

#include "cluster/state/map.h"
#include "cluster/state/tally.h"

namespace quorate::cluster {

// Whether these voters may renew the map's roll. The `present` nodes have said that they hold no later one.
bool may_renew(const Map& map, const Tally& voters, const std::set<NodeId>& present);

}  // namespace quorate::cluster
