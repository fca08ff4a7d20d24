// What a shard refuses while its node cannot tell the time: whatever reads or sets a deadline. A wrong clock
// would expire keys early or late, and so would a time that stood still.
#pragma once

#include "commands/call.h"

namespace quorate::commands {

// Each gives up the request with TRYAGAIN, by throwing Stopped, unless the time is known.
void require_time(const Call& call);
void require_time_for_keys(
    const Call& call);  // Only if the command could meet a key or field with a deadline.

}  // namespace quorate::commands
