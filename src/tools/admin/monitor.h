// MONITOR at every node of a cluster.
#pragma once

#include <optional>
#include <string>

#include "tools/admin/session.h"

namespace quorate::tools {

// Prints each node's lines after its address. It watches replicas and spares too, so that it misses nothing
// of a new primary. It ends only by throwing, when a node refuses for good or the output is closed.
[[noreturn]] void monitor_cluster(Session& session, const std::optional<std::string>& pattern);

}  // namespace quorate::tools
