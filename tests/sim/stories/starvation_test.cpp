// A lack of processor time causes no further work, and costs no node and no copy.
#include "sim/starvation.h"

#include <map>
#include <ranges>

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
  const std::uint64_t calm_rate = starve({}, 1).datagrams / 3;
  const Recovered crowded = starve({.loops_per_core = 20}, 1);
  EXPECT_LT(crowded.datagrams / (5 + 3), calm_rate * 3 / 2);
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
  story.run_for(2s);
  std::map<NodeNumber, unsigned> sent;
  story.drop<cluster::Echo>([&](NodeNumber from, NodeNumber, const cluster::Echo& echo) {
    sent[from] += !echo.answer;
    return false;
  });
  constexpr Duration kSpan = 6s;
  story.run_for(kSpan);
  const unsigned share = cluster::HostBudget::kDatagramsPerSecond / 30;
  const unsigned most = std::ranges::max(sent | std::views::values);
  EXPECT_GT(most, share);
  EXPECT_LE(most, share * ((kSpan + cluster::HostBudget::kSavedUp) / 1s));
}

}  // namespace
}  // namespace quorate::sim
