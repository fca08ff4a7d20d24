// What backing up and restoring share: a cluster's shards.
#pragma once

#include "base/slots.h"
#include "tools/backup/backup.h"

namespace quorate::tools {

inline constexpr Duration kBackupTimeout = 30s;

struct ShardSlots {
  Address primary;
  SlotSet slots;
};

// Asks the first of `nodes` that answers, and then sets `nodes` to all that it lists.
std::vector<ShardSlots> fetch_shards(std::vector<Address>& nodes, const client::Access& access);

}  // namespace quorate::tools
