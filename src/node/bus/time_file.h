// The file in which a node notes the cluster's time, with the machine's boot id and uptime. A restart in the
// same boot then knows the time, and one after a reboot knows a time that has passed. The file is not synced,
// so it may be missing or unreadable.
#pragma once

#include <cstdint>

#include "cluster/state/saved_time.h"
#include "node/folder.h"

namespace quorate::node {

cluster::SavedTime load_time(const Folder& folder);
void save_time(const Folder& folder, bool own_clock);

}  // namespace quorate::node
