// What backing up and restoring share: a cluster's shards, and working on several at once.
#pragma once

#include <functional>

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

// Runs work(0) to work(count - 1) on `threads` threads. After an exception no more is begun, and it is
// rethrown.
void run_in_parallel(std::size_t count, unsigned threads, const std::function<void(std::size_t)>& work);

}  // namespace quorate::tools
