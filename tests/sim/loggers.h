// What a shard's logger must hold, and what it obliges the shard to survive (L1 to L5).
#pragma once

#include "sim/world.h"

namespace quorate::sim {

// The View's logger has synced the stream from the anchor to the end of a write that is about to be shown.
void check_logger_holds(World& world, const replication::View& view, Offset write_end);

// The logger's folder is intact, and a full copy reaches the anchor. Not even a recovery may lose a write
// then.
bool logger_keeps_every_write(const World& world, const cluster::Record& record);

// The same, and the logger can prove it, so the shard needs no operator.
bool logger_brings_back(const World& world, const cluster::Record& record);

}  // namespace quorate::sim
