// How much memory a node may count on.
#pragma once

#include <cstdint>

namespace quorate::node {

// The least of the machine's memory, the control groups' limits and the process's own. With several `nodes`
// on the machine, each limit is first divided among those that it covers.
std::uint64_t memory_allowed(unsigned nodes = 1);

// How much more the machine and the control groups can give, short of a reserve: a sixteenth of each, or 1
// GiB if that is less. Negative if some of that is gone.
std::int64_t memory_room();

}  // namespace quorate::node
