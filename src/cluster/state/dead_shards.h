// What is at stake in a shard that has no live copy.
#pragma once

#include "cluster/state/map.h"

namespace quorate::cluster {

// It has no slots, and its last move is over, though only its own primary could take that out of its record.
bool holds_nothing(const Map& map, const Record& record);

// Any data of such a shard may be the last, however old it is.
bool is_dead(const Map& map, ShardId shard);

// A shard in which the node is in sync, or which is dead and may have acknowledged writes only in the node's
// folder. Such a node must not be forgotten, since a recovery would then neither await nor mention it.
const Record* record_that_needs(const Map& map, const NodeEntry& node);
// Its own slots, and those that the source of a move has given up to it.
SlotSet slots_at_stake(const Map& map, const Record& record);
// Slots are on their way in, and their source may yet keep them or give them up.
bool awaits_source(const Map& map, const Record& record);
// Appends to the record's list. A full list speaks of its two oldest as one, which overrules all that either
// did.
void add_revival(Record& record, replication::Revival revival);

}  // namespace quorate::cluster
