// What an operator does, through the administration verbs.
#pragma once

#include "sim/world.h"

namespace quorate::sim {

// Runs the world until the node answers, for 15 s at most.
cluster::Answer ask(World& world, NodeNumber node, const std::string& verb, const std::string& json = "");
// Forms the planned cluster, and runs the world until it is at full strength.
void create_cluster(World& world);
// The argument of CREATE, from every node's answer to NODE.
std::string request_to_create(World& world);
// Runs `quorate recover` at the node and confirms it, telling the history which slots may go back. Returns
// whether anything was started.
bool recover(World& world, NodeNumber node);

}  // namespace quorate::sim
