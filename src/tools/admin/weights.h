// How much each slot weighs, for a reshard that evens out data or load.
#pragma once

#include <cstdint>
#include <vector>

#include "client/slot_map.h"

namespace quorate::tools {

using Weights = std::vector<std::uint64_t>;  // By slot.

// The commands that each slot gets during `window`.
Weights weigh_load(const client::SlotMap& map, const client::Access& access, Duration window);

}  // namespace quorate::tools
