// Forming a cluster from fresh nodes.
#pragma once

#include <optional>
#include <vector>

#include "client/client.h"

namespace quorate::tools {

// Returns a node that is in a cluster as soon as one says so, and nothing once every node has said that it is
// in none. A silent node may hold a cluster's data, so silence for `timeout` throws.
std::optional<Address> find_member(const std::vector<Address>& nodes, const client::Access& access,
                                   Duration timeout);

// Nodes beyond shards * (replicas + 1) become spares; zero shards means as many as the nodes can fill.
// Returns the cluster's warnings about its placement, once every node has taken up its part.
std::vector<std::string> create_cluster(const std::vector<Address>& nodes, unsigned shards, unsigned replicas,
                                        const client::Access& access, Duration timeout);

// Returns once each of `nodes` knows a primary for every slot, and each of those primaries takes writes.
// Throws std::runtime_error, with what is still missing, if that takes too long.
void wait_until_serving(const std::vector<Address>& nodes, const client::Access& access, Duration timeout);

}  // namespace quorate::tools
