// The load generator: preloads keys, drives a workload, checks the answers and reports.
#pragma once

#include "client/map_watcher.h"
#include "tools/bench/options.h"
#include "tools/bench/shards.h"
#include "tools/bench/tally.h"

namespace quorate::tools::bench {

struct Result {
  std::uint64_t wrong() const {
    return tally.count(Verdict::kStale) + tally.count(Verdict::kLost) + tally.count(Verdict::kImpossible);
  }

  Shards shards;
  Tally tally;
  Sample total;
  std::vector<Timeline::Row> series;
  std::size_t connections = 0;
  Instant start;
  double start_unix = 0;
  Duration elapsed{};
};

// Tells its progress on standard error. Ctrl-C ends the measured run early, and a second one the checks after
// it. Throws std::runtime_error if it cannot start.
Result run(const Options& options);

}  // namespace quorate::tools::bench
