// Gives every slot one owner when a lost roll is replaced.
//
// The survivors' records may be older than their logs, and older for one end of a move than for the other. So
// a slot also leaves a shard whose log shows that it was given up.
#pragma once

#include <map>

#include "cluster/admin/roll_call.h"

namespace quorate::cluster {

// Turns the latest known records into those of `ballot_number`, with no move under way. Returns whether any
// slots were in question.
bool settle_slots(std::map<ShardId, Record>& records, const Map& map, const Holdings& holdings,
                  std::uint64_t ballot_number);

}  // namespace quorate::cluster
