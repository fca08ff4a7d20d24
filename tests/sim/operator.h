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
// If every seed is in no cluster, restarts one with a seed that is. Returns whether it did.
bool lead_seeds_back(World& world);
// Runs `quorate recover` at the node and confirms it, telling the history which slots may go back. Returns
// whether anything was started. The operator calls unused folders gone, and also the nodes of `gone`,
// falsely.
bool recover(World& world, NodeNumber node, const Nodes& gone = {});
// For the argument of RECOVER: the ids of every folder that those machines have had.
std::vector<std::string> ids_of(const World& world, const Nodes& nodes);
// The same, of the folders that no process is using.
std::vector<std::string> unused_ids(const World& world);

}  // namespace quorate::sim
