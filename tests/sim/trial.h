// One seed, from creation through 30 s of faults under load to recovery.
#pragma once

#include <optional>

#include "sim/stage.h"

namespace quorate::sim {

struct Verdict {
  std::optional<Violation> violation;
  std::uint64_t fingerprint = 0;
  std::uint64_t answers = 0;  // Replies that were checked.
  Duration simulated{};
};

// `nodes` is the cluster's size, or zero to let the seed choose a small one.
Verdict run_trial(std::uint64_t seed, unsigned nodes = 0, Detail detail = Detail::kSilent);

}  // namespace quorate::sim
