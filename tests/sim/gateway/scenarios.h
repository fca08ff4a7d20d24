// Short stories with random timing, for races that the mixed load of a trial does not reach.
#pragma once

#include "sim/gateway/trial.h"

namespace quorate::sim::gateways {

// Runs each scenario once, and stops at the first violation.
Result run_scenarios(std::uint64_t seed, Detail detail = Detail::kSilent);
Result run_caching_scenarios(std::uint64_t seed, Detail detail = Detail::kSilent);

}  // namespace quorate::sim::gateways
