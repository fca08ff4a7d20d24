// The drill's side of MachineFaults.
#pragma once

#include <memory>

#include "drill/machine_faults.h"
#include "tools/local/local_cluster.h"

namespace quorate::drill {

// Makes `node` start with the preloaded library from now on, and returns its switches.
std::shared_ptr<MachineFaults> rig_machine(tools::LocalNode& node);

// What a reboot does to its shared memory.
void remove_rings(const tools::LocalNode& node);

}  // namespace quorate::drill
