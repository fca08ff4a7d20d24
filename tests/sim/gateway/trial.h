// One seed: two gateways, their applications and a cluster, under random faults and then at rest.
#pragma once

#include <optional>

#include "sim/stage.h"

namespace quorate::sim::gateways {

struct Result {
  std::optional<Violation> violation;
  std::uint64_t fingerprint = 0;
  std::size_t operations = 0;
};

Result run_trial(std::uint64_t seed, Detail detail = Detail::kSilent, bool keeps_order = true,
                 bool replacing = false);

}  // namespace quorate::sim::gateways
