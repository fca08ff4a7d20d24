// Known issues that need an exact moment. Each story is expected to miss its outcome, and must
// keep every rule of safety. Once a bug is fixed, its story asserts the outcome and moves to its own subject.
#include "sim/rack_loss.h"
#include "sim/stories/story.h"

namespace quorate::sim {
namespace {

STORY(OpenBugs, ARackThatIsCutOffMachineByMachineCostsNoHealthyCopy) {
  unsigned harmed = 0;
  for (const std::uint64_t seed : {1, 2, 3}) {
    const Aftermath aftermath =
        lose_a_rack({.nodes = 210, .loss = Loss::kPartition, .stagger = 2s, .seed = seed});
    EXPECT_LT(aftermath.outage, 10s) << aftermath.summary();
    harmed += aftermath.harmed;
  }
  expect_failure(harmed == 0, fmt::format("{} live copies were dropped", harmed));
}

STORY(OpenBugs, ANetworkPastItsLimitFailsOverInTime) {
  const Aftermath aftermath = lose_a_rack({.nodes = 210, .capacity = {400, 1000}, .latency = 20ms});
  expect_failure(aftermath.outage < 10s && aftermath.shards_down == 0, aftermath.summary());
}

}  // namespace
}  // namespace quorate::sim
