// What backing up and restoring share: a cluster's shards.
#pragma once

#include "client/slot_map.h"
#include "tools/backup/backup.h"

namespace quorate::tools {

inline constexpr Duration kBackupTimeout = 30s;

using ShardSlots = client::SlotMap::Shard;

// The job with Session::bound_access() for the cluster that its seed has now.
BackupJob bound_to_its_cluster(BackupJob job);

// In milliseconds since 1970. None if the job's user may not ask.
std::optional<std::int64_t> cluster_time(const BackupJob& job);

// Asks the first of `nodes` that answers, and then sets `nodes` to all that it lists. Only shards with a live
// primary are returned, and it throws unless they have the `needed` slots.
std::vector<ShardSlots> fetch_shards(std::vector<Address>& nodes, const client::Access& access,
                                     const SlotSet& needed);
// Asks another node on each `attempt`, since one that is cut off goes on naming a deposed primary.
Address fetch_primary(std::vector<Address> nodes, const client::Access& access, Slot slot,
                      std::size_t attempt);
// The node that answers for the seed, which may be a gateway, and then those that it lists.
std::vector<Address> fetch_nodes(const BackupJob& job);

}  // namespace quorate::tools
