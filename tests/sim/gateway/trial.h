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

struct Variant {
  bool at_fourth_level = false;
  bool keeps_order = true;
  bool replacing = false;
  bool one_subscriber = false;  // It has both the classic channel and the shard channel.
};

Result run_trial(std::uint64_t seed, Detail detail, Variant variant);

}  // namespace quorate::sim::gateways
