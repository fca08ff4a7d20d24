// After a cold renewal, a copy that is still running may have been dropped or deposed in a record that the
// voters have forgotten. So it does nothing on the strength of the record that they return (R5).
#pragma once

#include "cluster/state/map.h"

namespace quorate::cluster {

bool in_question(const Map& map, const Record& record);

// One of its copies is gone, or one outside it may have taken over, and that one's log may be the latest. The
// others then end, and their logs are compared with it (R3). The copies of an exposed shard end too (F6).
bool copies_must_end(const Map& map, const Record& record);

}  // namespace quorate::cluster
