// Spreading primaries again. Every hand-over costs clients a reconnect, so there should be few.
#include "sim/stories/story.h"

namespace quorate::sim {
namespace {

std::size_t primaries_on(const Story& story, const Nodes& nodes) {
  return std::ranges::count_if(story.records.newest(), [&](const auto& shard) {
    return std::ranges::count(nodes, story.primary(shard.first.value)) > 0;
  });
}

// The rack stays away for long enough to tempt the rebalancer, and its nodes then catch up one by one.
void lose_and_regain_a_rack(unsigned shards, unsigned racks, unsigned nodes_per_host) {
  Plan plan{.shards = shards, .racks = racks, .nodes_per_host = nodes_per_host, .keys_per_shard = 1};
  plan.command_gap = 2s;
  plan.cluster.timing.rebalance_after = 1s;
  Story story(plan);
  story.run_for(2s);
  EXPECT_EQ(story.events("take-over"), 0);

  const Nodes rack = story.rack(0);
  const std::size_t lost = primaries_on(story, rack);
  for (const NodeNumber node : rack) story.kill(node);
  story.run_for(5s);
  const std::size_t away = story.events("take-over") - lost;

  for (const NodeNumber node : rack) {
    story.start(node);
    story.process(node)->pause(Process::Part::kDisk);
  }
  for (const NodeNumber node : rack) {
    story.run_for(Duration(4s) / rack.size());
    story.process(node)->resume(Process::Part::kDisk);
  }
  story.run_for(12s);
  const std::size_t back = story.events("take-over") - lost - away;
  std::map<unsigned, Nodes> hosts;
  for (const NodeNumber node : story.all()) hosts[story.machine(node).host].push_back(node);
  std::size_t busiest = 0;
  for (const auto& [host, nodes] : hosts) busiest = std::max(busiest, primaries_on(story, nodes));

  fmt::print(
      "{} shards, {} racks, {} to a host: {} primaries lost, {} hand-overs meanwhile and {} after; "
      "{} are back, and the busiest host has {}\n",
      shards, racks, nodes_per_host, lost, away, back, primaries_on(story, rack), busiest);
  EXPECT_LE(away, racks > 3 ? 0 : lost / 2);
  EXPECT_LE(back, lost);
  EXPECT_GE(primaries_on(story, rack), lost - lost / 10 - 1);
  EXPECT_LE(busiest, nodes_per_host / 2 + 1);
}

STORY(Balance, AnOperatorsHandOverIsNotUndone) {
  for (const std::size_t rank : {1, 2}) {
    Story story({.shards = 3, .racks = 3});
    story.run_for(story.plan.cluster.timing.rebalance_after + 2s);
    const NodeNumber heir = story.copies(0)[rank];
    ASSERT_TRUE(ask(story, heir, "FAILOVER").ok);
    story.run_for(20s);
    EXPECT_EQ(story.primary(0), heir) << rank;
  }
}

// Those hand-overs move the seats, and so the rebalancer too.
STORY(Balance, OperatorsHandOversAreNotUndoneByTheNextRebalancer) {
  for (const unsigned rack : {0, 1, 2}) {
    Story story({.shards = 6, .racks = 3});
    for (const unsigned asked : {(rack + 1) % 3, rack}) {
      for (const NodeNumber node : story.rack(asked)) ask(story, node, "FAILOVER");
      story.run_for(1s);
    }
    story.run_for(30s);
    for (unsigned shard = 0; shard < story.plan.shards; ++shard)
      EXPECT_EQ(story.machine(story.primary(shard)).rack, rack);
  }
}

STORY(Balance, ARackThatReturnsGetsItsPrimariesBackAndNoOtherMoves) {
  lose_and_regain_a_rack(9, 3, 1);
  lose_and_regain_a_rack(30, 3, 10);
  lose_and_regain_a_rack(60, 7, 1);
  lose_and_regain_a_rack(60, 7, 9);
}

// Two of a shard's copies and the only spare end up on one rack. The spare must not undo the swap that parts
// them.
STORY(Balance, CopiesComeToRestOnDistinctRacksBesideASpare) {
  Plan plan{.shards = 5, .spares = 1, .racks = 4, .keys_per_shard = 1, .command_gap = 2s};
  plan.cluster.timing.replace_after = 100ms;
  Story story(plan);
  for (const NodeNumber node : {6, 9}) {
    story.kill(node);
    story.run_for(2s);
    story.damage(node, World::Damage::kEmpty);
    story.start(node);
    story.run_for(1s);
  }
  EXPECT_THAT(ask(story, 0, "STATUS").text, testing::HasSubstr("share a rack"));

  EXPECT_TRUE(story.run_until([&] { return story.now() > story.last_event().first + 20s; }, 90s, 1s));
  EXPECT_THAT(ask(story, 0, "STATUS").text, testing::Not(testing::HasSubstr("share a rack")));
}

STORY(Balance, At540Nodes) {
  for (const unsigned nodes_per_host : {16, 6}) lose_and_regain_a_rack(180, 7, nodes_per_host);
}

}  // namespace
}  // namespace quorate::sim
