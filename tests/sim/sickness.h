// The check that a shard's latency recovers while one of its machines stays sick.
#pragma once

#include "sim/world.h"

namespace quorate::sim {

bool has_tiny_buffers(const Plan& plan);

// Whether a copy can be spared, and a healthy shard is quick enough for every ailment to stand out.
bool suits_sickness(const Plan& plan);

// Inflicts an ailment on one copy of the slot's shard, and cures it at the end. Throws a Violation.
void demand_routing_around(World& world, Slot slot);

}  // namespace quorate::sim
