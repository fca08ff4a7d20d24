// Copies that were dropped for being slow, and when one more may be.
#pragma once

#include <string>

#include "cluster/state/map.h"

namespace quorate::cluster {

// Whether the shard and the cluster can do without a member that is slow, but still makes progress.
bool can_spare(const Map& map, const Record& record, const Member& member);

// Why the node is out of its shard's in-sync set, if that is for being slow and it is still trying to return.
const Sidelined* sidelined(const Map& map, const NodeEntry& node);

// Notes why a node has left the in-sync set.
void sideline(Record& record, Sidelined entry);
// Removes the notes on nodes that have returned, or gone elsewhere.
void tidy_sidelined(const Map& map, Record& record);

}  // namespace quorate::cluster
