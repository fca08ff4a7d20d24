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

// The cut rack can still send, or still hear, or neither.
STORY(Starvation, ACutStallsNoShardForLongAndItsHealingCostsNoCopy) {
  for (std::uint64_t seed = 1; seed <= 9; ++seed) {
    Story story({.seed = seed, .shards = 14, .racks = 7, .keys_per_shard = 1});
    story.share_cores(story.all(), 2).add_busy_loops(20);
    story.run_for(2s);
    const Nodes rack = story.rack(0), others = story.all_but(rack);
    const bool deaf = seed % 3 == 0;
    story.network.impair(deaf ? others : rack, deaf ? rack : others, {}, seed % 3 != 1);
    EXPECT_LT(seconds(story.clients.longest_outage(15s)), 4) << seed;
    story.network.mend_all();
    const unsigned evictions = story.events("evict");
    EXPECT_LT(seconds(story.clients.longest_outage(10s)), 1) << seed;
    EXPECT_EQ(story.events("evict"), evictions) << seed;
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
  std::map<unsigned, unsigned> sent;  // Echoes and answers, by host.
  story.drop<cluster::Echo>([&](NodeNumber from, NodeNumber, const cluster::Echo&) {
    ++sent[story.machine(from).host];
    return false;
  });
  story.run_for(3s);
  ASSERT_FALSE(sent.empty());
  EXPECT_LT(std::ranges::max(sent | std::views::values) / 3, cluster::HostBudget::kDatagramsPerSecond);
}

STORY(Starvation, ANodeSpendsItsShareOfTheBudgetAndNoMoreThanItSaved) {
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
