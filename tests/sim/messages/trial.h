// One seed: clients publish and subscribe while faults come, and then all heals.
#pragma once

#include "sim/stage.h"

namespace quorate::sim::messages {

struct Result {
  std::optional<Violation> violation;
  std::size_t operations = 0;  // Deliveries.
  std::uint64_t fingerprint = 0;
};

// Every fourth seed has only ordinary failovers and changes, one at a time, and no subscriber may be closed.
Result run_trial(std::uint64_t seed, Detail detail = Detail::kSilent);

}  // namespace quorate::sim::messages
