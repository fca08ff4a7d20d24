// Who must be heard before the roll is renewed, when its voters may have older folders (S13, R1, R2).
#pragma once

#include <map>
#include <set>

#include "cluster/state/map.h"
#include "cluster/state/tally.h"

namespace quorate::cluster {

// As far as the map shows, most seats, or an in-sync copy of each shard, have neither failed nor restarted.
bool most_seats_run(const Map& map);
bool each_shard_runs(const Map& map);

// R1: whether these voters can have forgotten no record. Receipts show only what ran on their own hosts, and
// the disks may have gone on elsewhere, under a cold roll. But no shard's record changes under such a roll
// behind the back of a running copy, so each shard needs one among the `present` nodes. That holds for the
// `accepted` records too, since they may be chosen.
bool forgets_nothing(const Map& map, const Tally& voters, const std::set<NodeId>& present,
                     const std::map<ShardId, Record>& accepted = {});

// Whether these voters may renew the map's roll. The `present` nodes have said that they hold no later one.
bool may_renew(const Map& map, const Tally& voters, const std::set<NodeId>& present,
               const std::map<ShardId, Record>& accepted = {});

}  // namespace quorate::cluster
