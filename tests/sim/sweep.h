// Runs many seeds in child processes, so that a crash or a hang costs one seed and names it.
#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "sim/plan.h"
#include "sim/stage.h"

namespace quorate::sim {

struct Sweep {
  std::uint64_t first_seed = 1;
  std::uint64_t seeds = 1;
  unsigned nodes = 0;
  std::optional<Plan> plan;  // If set, every seed follows it.
  unsigned jobs = 1;
  bool safety_only = false;               // A seed that fails in any other way counts as passed.
  bool followed = false;                  // Sets that in every Plan.
  Duration time_limit = Duration::max();  // No seed starts after this much real time.
  std::size_t failure_limit = SIZE_MAX;   // Nor after this many have failed.

  Plan plan_for(std::uint64_t seed) const;
};

struct Tally {
  std::uint64_t seeds = 0;
  std::uint64_t answers = 0;
  std::uint64_t simulated_seconds = 0;
  std::size_t failed = 0;
  std::map<std::string, std::map<std::uint64_t, std::string>> failures;  // By kind, then by seed.
  std::map<std::string, std::uint64_t> seeds_by_probe;
};

Tally run_sweep(const Sweep& sweep);

}  // namespace quorate::sim
