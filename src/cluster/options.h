// The control plane's settings. None of them bears on safety.
#pragma once

#include "base/time.h"

namespace quorate::cluster {

struct Options {
  // A silent node is suspected after half of this, and declared FAIL after another 30%.
  Duration node_timeout = 600ms;
  Duration replace_after = 5s;  // A shard that is short of copies, but takes writes, waits so long for them.
  Duration rebalance_after = 10s;  // Primaries and copies are spread again after so long with no failure.
  Duration leave_limit = 10s;      // The longest that a node spends on handing over before it stops.
  unsigned rebuilds_per_host = 2;  // Full catch-ups at once into one host, for shards that take writes.
  unsigned large_roll = 24;  // With more seats, requests go by couriers and doubtful suspicions to a jury.

  Duration probe_beat() const { return node_timeout / 4; }   // Between probes that are answered.
  Duration probe_every() const { return node_timeout / 6; }  // Between those that are not; half for a mate.
  Duration suspect_after() const { return node_timeout / 2; }
  Duration probe_window() const { return node_timeout * 3 / 10; }
};

}  // namespace quorate::cluster
