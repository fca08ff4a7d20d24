// Stories in which a deposed primary comes back with writes that its shard dropped (N4).
#pragma once

#include "sim/stories/story.h"

namespace quorate::sim {

// Cuts shard 0's primary off, lets it run writes of that size, and waits for its successor. Returns its
// number.
NodeNumber depose_after_unconfirmed_writes(Story& story, std::size_t padding = 0);

void a_deposed_primary_is_compacting_its_tail();
void keys_turn_dirty_while_a_repair_asks_for_them();

}  // namespace quorate::sim
