// Nodes that join or leave a shard, or the roll, at a bad moment.
#pragma once

namespace quorate::sim {

void a_copy_is_called_back_before_it_has_left();

}  // namespace quorate::sim
