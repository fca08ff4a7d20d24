// The busiest shards, slots and keys of a cluster, from what each of its nodes has sampled.
#pragma once

#include "tools/admin/session.h"

namespace quorate::tools {

// {"shards": [...], "slots": [...], "keys": [...], "unreachable": [...]}. Each of the first three has up to
// `count` objects, the busiest first. Throws RefusedError if a node refuses to answer.
Json find_hot_spots(const Session& session, unsigned count);
std::string hot_spots_text(const Json& spots);

}  // namespace quorate::tools
