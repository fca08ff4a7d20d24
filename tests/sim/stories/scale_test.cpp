// The loss of one rack in seven, in large clusters. `simulate --lose-rack` measures larger ones.
#include "sim/rack_loss.h"
#include "sim/stories/story.h"

namespace quorate::sim {
namespace {

Aftermath expect_prompt_failover(const RackLoss& setting) {
  Aftermath aftermath = lose_a_rack(setting);
  SCOPED_TRACE(aftermath.summary());
  EXPECT_LT(aftermath.outage, setting.loss == Loss::kKill ? 150ms : 300ms);
  EXPECT_EQ(aftermath.take_overs, aftermath.primaries_lost);
  EXPECT_EQ(aftermath.renewals, 1);
  EXPECT_EQ(aftermath.harmed, 0);
  return aftermath;
}

STORY(RackLoss, At540NodesNoBusPassesOneMegabyteASecond) {
  for (const Loss loss : {Loss::kKill, Loss::kPause}) {
    EXPECT_LT(expect_prompt_failover({.loss = loss, .nodes_per_host = 1}).peak_bus_bytes, 1'000'000);
  }
}

STORY(RackLoss, At1500NodesAKilledRackIsFailedOverPromptly) {
  expect_prompt_failover({.nodes = 1500, .loss = Loss::kKill});
}

STORY(RackLoss, At1500NodesAPausedRackIsFailedOverPromptly) {
  expect_prompt_failover({.nodes = 1500, .loss = Loss::kPause});
}

STORY(ZoneLoss, TakesNoLongerThanARacks) {
  for (const Loss loss : {Loss::kKill, Loss::kPause, Loss::kPartition}) {
    for (const std::uint64_t seed : {1, 2}) {
      const Aftermath aftermath =
          expect_prompt_failover({.nodes = 216, .loss = loss, .seed = seed, .zone = true});
      EXPECT_LT(aftermath.outage, loss == Loss::kKill ? 60ms : 200ms) << aftermath.summary();
    }
  }
}

STORY(RackLoss, ItsReturnStallsNoShard) {
  for (const Loss loss : {Loss::kKill, Loss::kPause, Loss::kPartition}) {
    const Aftermath aftermath = expect_prompt_failover({.nodes = 105, .loss = loss, .watch_return = 12s});
    EXPECT_LT(aftermath.return_stall, 100ms);
    EXPECT_EQ(aftermath.return_evictions, 0);
  }
}

}  // namespace
}  // namespace quorate::sim
