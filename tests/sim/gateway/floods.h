// Open loops offer a slow shard more than it can run, through one gateway.
#pragma once

#include "sim/gateway/trial.h"

namespace quorate::sim::gateways {

Result run_flood(std::uint64_t seed, Detail detail);

}  // namespace quorate::sim::gateways
