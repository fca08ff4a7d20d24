// The control plane's settings. None of them bears on safety.
#pragma once

#include "cluster/timing.h"

namespace quorate::cluster {

struct Options {
  Timing timing;
  unsigned rebuilds_per_host = 2;  // Full catch-ups at once into one host, for shards that take writes.
  unsigned large_roll = 24;     // With more seats, requests go by relays and doubtful suspicions to a sample.
  Duration restart_wait = 20s;  // For silent nodes, before sound folders go on without them (F4).
  bool restart_without_silent = false;  // See Map.
};

}  // namespace quorate::cluster
