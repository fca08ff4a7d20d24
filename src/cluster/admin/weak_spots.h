// The single zones, racks and hosts whose loss would stop some writes.
#pragma once

#include <string_view>
#include <vector>

#include "cluster/state/map.h"

namespace quorate::cluster {

struct WeakSpot {
  std::string_view kind;  // "zone", "rack" or "host".
  std::string_view name;
  std::size_t shards = 0;       // Those that take writes now, and would be left with too few copies in sync.
  std::size_t seats = 0;        // Of able voters.
  bool holds_majority = false;  // The other voters could not drop or replace its copies.
};

// Zones come first, and then racks. The result points into the map.
std::vector<WeakSpot> weak_spots(const Map& map);

}  // namespace quorate::cluster
