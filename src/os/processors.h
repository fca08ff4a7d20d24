// The processors that this process may use, and what its threads have done with them.
#pragma once

#include "base/time.h"

namespace quorate::os {

struct ThreadTimes {
  Duration running{};
  Duration queued{};  // Ready to run, with no processor.
};
// Totals for a thread of this process, by the kernel's id. They are zeros if /proc does not have them.
ThreadTimes thread_times(int thread);

// The total over the processors that it may run on.
Duration idle_time();

// Those that it may run on, or fewer if its control groups allow less time. It is at least 1.
unsigned usable_processors();

}  // namespace quorate::os
