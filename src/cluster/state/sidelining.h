// Copies that were dropped for being slow, and when one more may be.
#pragma once

#include <string>

#include "cluster/state/map.h"

namespace quorate::cluster {

// Whether the other members are enough, and would survive the loss of a host or a rack as well as before.
bool has_enough_without(const Map& map, const Record& record, const Member& member);
// Whether the shard and the cluster can do without a member that is slow, but still makes progress.
bool can_spare(const Map& map, const Record& record, const Member& member);

// Whether another shard has dropped a node of this one's host for being slow. The records thus pool what all
// shards have found, so a host's other shards need less evidence of their own.
bool host_is_slow(const Map& map, const NodeId& node);

// The shard's nodes that have its data and follow it, but are not in sync.
std::vector<const NodeEntry*> returning_nodes(const Map& map, const Record& record);
// The primary could be spared once those are back. If it is sick, it may have dropped them by mistake.
bool can_replace_primary(const Map& map, const Record& record);

// Why the node is out of its shard's in-sync set, if that is for being slow and it is still trying to return.
const Sidelined* sidelined(const Map& map, const NodeEntry& node);

// Notes why a node has left the in-sync set.
void sideline(Record& record, Sidelined entry);
// Removes the notes on nodes that have returned, or gone elsewhere.
void tidy_sidelined(const Map& map, Record& record);

}  // namespace quorate::cluster
