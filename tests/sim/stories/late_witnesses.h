// Stories in which every node that answers was rolled back, and an intact one is late (F5, F6).
#pragma once

namespace quorate::sim {

void snapshots_are_from_before_a_spare_joined();
void an_intact_copy_returns_to_a_shard_that_went_back();

}  // namespace quorate::sim
