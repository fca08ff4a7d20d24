// One seed, from creation through 30 s of faults under load to recovery.
#pragma once

#include <optional>

#include "sim/plan.h"
#include "sim/stage.h"

namespace quorate::sim {

struct Verdict {
  std::optional<Violation> violation;
  std::uint64_t fingerprint = 0;
  std::uint64_t answers = 0;  // Replies that were checked.
  Duration simulated{};
  Plan plan;  // With the scenario and the faults that were drawn.
};

Verdict run_trial(const Plan& plan, Detail detail = Detail::kSilent);

}  // namespace quorate::sim
