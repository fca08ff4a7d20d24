// Measures a cluster whose nodes all share a few cores, while something else takes those cores from them.
#pragma once

#include "sim/stage.h"

namespace quorate::sim {

struct Starvation {
  unsigned nodes = 105;  // In seven racks of three hosts.
  unsigned cores = 2;
  Duration withheld{};          // Nothing runs for this long.
  unsigned loops_per_core = 0;  // Or busy loops run for five seconds.
  bool kills_a_rack = false;    // Two seconds into those.
};

struct Recovered {
  Duration outage{};    // Of the worst shard, from the kill or else from the end of the starvation.
  unsigned harmed = 0;  // Healthy copies that some record left out.
  unsigned false_fails = 0;
  std::uint64_t datagrams = 0;
};

// Throws the first Violation.
Recovered starve(const Starvation& setting, std::uint64_t seed, Detail detail = Detail::kSilent);

}  // namespace quorate::sim
