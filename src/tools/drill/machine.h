// The drill's side of MachineFaults.
#pragma once

#include <memory>

#include "base/random.h"
#include "tools/drill/machine_faults.h"
#include "tools/local/local_cluster.h"

namespace quorate::drill {

// Makes `node` start with the preloaded library from now on, and returns its switches.
std::shared_ptr<MachineFaults> rig_machine(tools::LocalNode& node, bool direct_io);

// What losing power does to a dead node's files: each loses some or all of the writes since it was last
// synced. Returns how many writes were undone.
std::size_t drop_unsynced_writes(const tools::LocalNode& node, Random& random);
// For a folder whose files are about to be replaced.
void forget_unsynced_writes(const tools::LocalNode& node);
// What a reboot does to its shared memory.
void remove_rings(const tools::LocalNode& node);

}  // namespace quorate::drill
