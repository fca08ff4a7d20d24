// The routing as a plain function of the whole map, against which the agent's updates are checked.
#pragma once

#include "cluster/routing.h"
#include "cluster/state/map.h"

namespace quorate::cluster {

// It takes from `told` the three fields that no map holds.
Routing plain_routing(const Map& map, const RoutingHead& told);

}  // namespace quorate::cluster
