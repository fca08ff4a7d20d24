// How much memory a node may count on.
#pragma once

#include <cstdint>

#include "cluster/routing.h"

namespace quorate::node {

// The least of the machine's memory, the control groups' limits and the process's own. With several `nodes`
// on the machine, each limit is first divided among those that it covers.
std::uint64_t memory_allowed(unsigned nodes = 1);

// The cluster's nodes that have this one's host label, or that share its loopback interface. Itself counts.
unsigned nodes_on_this_machine(const cluster::Routing& routing);

}  // namespace quorate::node
