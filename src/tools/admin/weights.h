// How much each slot weighs, for a reshard that evens out data or load.
#pragma once

#include <cstdint>
#include <vector>

#include "tools/client/slot_map.h"

namespace quorate::tools {

using Weights = std::vector<std::uint64_t>;  // By slot.

// Bytes, estimated from each slot's count of keys and the size of a few of them.
Weights weigh_data(const SlotMap& map, const Access& access);
// The commands that each slot gets during `window`.
Weights weigh_load(const SlotMap& map, const Access& access, Duration window);

}  // namespace quorate::tools
