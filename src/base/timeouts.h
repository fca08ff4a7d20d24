// The settings that every timer follows. Each state machine has one `Timing`, which names its timers by
// purpose and derives them from these: the node and the simulator both write `Timing{timeouts}`.
#pragma once

#include "base/time.h"

namespace quorate {

// With the defaults of the settings that have the same names.
struct Timeouts {
  static constexpr Duration kShortest = 50ms;  // That the first two may be set to.

  Duration node_timeout = 600ms;
  Duration evict_after = 2s;
  Duration leave_timeout = 10s;
  Duration slow_margin = 5ms;
};

}  // namespace quorate
