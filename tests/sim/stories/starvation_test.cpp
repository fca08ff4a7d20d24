// A lack of processor time causes no further work, and costs no node and no copy.
#include "sim/starvation.h"

#include "cluster/transport/host_budget.h"
#include "sim/stories/ward.h"

namespace quorate::sim {
namespace {

STORY(Starvation, WritesResumeAtOnceAfterTwoSecondsWithNoProcessorTime) {
  for (std::uint64_t seed = 1; seed <= 2; ++seed) {
    const Recovered result = starve({.withheld = 2s}, seed);
    EXPECT_LT(result.outage, 150ms);
    EXPECT_EQ(result.harmed + result.false_fails, 0);
  }
}

STORY(Starvation, AddsLittleTrafficAndARackStillFailsOver) {
  const std::uint64_t calm_for_3s = starve({}, 1).datagrams;
  const Recovered crowded = starve({.loops_per_core = 20}, 1);
  EXPECT_LT(crowded.datagrams / 8, 3 * calm_for_3s / 3 / 2);
  const Recovered lost = starve({.loops_per_core = 20, .kills_a_rack = true}, 1);
  EXPECT_LT(lost.outage, 2s);
  EXPECT_EQ(crowded.harmed + crowded.false_fails + lost.harmed + lost.false_fails, 0);
}

STORY(Starvation, StarvedNodesStillReportSilenceAndVote) {
  for (const std::size_t rank : {0, 1}) {
    Ward ward;
    ward.share_cores(ward.all(), 2).add_busy_loops(200);
    ward.run_for(2s);
    const NodeNumber silent = ward.copies(0)[rank];
    ward.lose({silent}, Loss::kPause);
    EXPECT_LT(ward.seconds_until_out(silent), 3) << rank;
  }
}

STORY(Starvation, AHostKeepsToItsBudgetThoughAllItsShardsLosePackets) {
  Story story({.shards = 30,
               .nodes_per_host = 30,
               .keys_per_shard = 1,
               .command_gap = 5ms,
               .first_retransmit = 200ms});
  story.network.impair(story.all(), story.all(), {.loss = 0.03}, true);
  story.run_for(5s);
  unsigned sent = 0;
  story.drop<cluster::Echo>([&](NodeNumber from, NodeNumber, const cluster::Echo& echo) {
    sent += story.machine(from).host == 0 && !echo.answer;
    return false;
  });
  story.run_for(3s);
  fmt::print("{} echoes a second\n", sent / 3);
  EXPECT_GT(sent, 0);
  EXPECT_LT(2 * sent / 3, cluster::HostBudget::kDatagramsPerSecond);  // It answers as many.
}

}  // namespace
}  // namespace quorate::sim
