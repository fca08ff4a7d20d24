// Clients of nodes and of real gateways send requests while the fleet suffers faults.
#pragma once

#include "sim/gateway/trial.h"

namespace quorate::sim::requests {

gateways::Result run_trial(std::uint64_t seed, Detail detail);

}  // namespace quorate::sim::requests
