// Copies that come back behind, and the disk space that a copy takes.
#include "sim/hooks.h"
#include "sim/stories/repairs.h"

namespace quorate::sim {
namespace {

STORY(CatchUp, ACopyGainsOnWritersThatSaturateTheShard) {
  Plan plan{.shards = 1, .sync_time = 20ms};
  plan.replication.unconfirmed_bytes = 100;
  plan.replication.frame_bytes = 64;
  Story story(plan);
  const NodeNumber primary = story.primary(0);
  const NodeNumber away = story.candidate(0);
  const auto write_until = [&](const std::function<bool()>& done, Duration limit) {
    const auto write = [&] {
      story.process(primary)->submit({story.key_of(0), true});
      return done();
    };
    return story.run_until(write, limit, 2ms);
  };
  story.kill(away);
  write_until([] { return false; }, 2s);
  ASSERT_EQ(story.copies(0).size(), 2);

  story.start(away);
  EXPECT_TRUE(write_until([&] { return story.copies(0).size() == 3; }, 5s));
  story.heal();
}

replication::Counters counters(Story& story, NodeNumber node) {
  return story.process(node)->data().replica().stats().counters;
}

STORY(CatchUp, ADeposedPrimaryRepairsItselfAndThenLoadsTheRightData) {
  Story story({});
  const NodeNumber deposed = depose_after_unconfirmed_writes(story);
  const auto rebuilds = counters(story, deposed).rebuilds;
  story.clients.start();
  story.network.mend_all();
  story.await("rebuilding", deposed);
  EXPECT_TRUE(story.run_until([&] { return story.copies(0).size() == 3; }, 1s));
  EXPECT_EQ(counters(story, deposed).rebuilds, rebuilds);
  story.heal();
  story.cut_power(deposed);
  story.heal();
  EXPECT_EQ(counters(story, deposed).rebuilds, 0);
}

STORY(CatchUp, ACopyThatTheBacklogNoLongerCoversReadsThePrimarysLog) {
  Plan plan{.shards = 1, .command_gap = 5ms};
  plan.replication.backlog_bytes = plan.replication.idle_backlog_bytes = 4000;
  plan.storage.segment_bytes = 10'000;
  Story story(plan);
  const NodeNumber away = story.copies(0)[1];
  story.kill(away);
  const Offset left_at = story.process(story.primary(0))->data().replica().stats().applied;
  story.run_for(10s);
  const replication::Stats primary = story.process(story.primary(0))->data().replica().stats();
  ASSERT_GT(primary.applied - left_at, 3 * primary.backlog_bytes);
  story.heal();
  EXPECT_EQ(counters(story, away).rebuilds, 0);
}

Plan with_short_backlog() {
  Plan plan{.shards = 1, .command_gap = 5ms};
  plan.replication.backlog_bytes = plan.replication.idle_backlog_bytes = 1000;
  plan.replication.frame_bytes = 500;
  plan.storage.segment_bytes = 3000;
  return plan;
}

STORY(CatchUp, EveryCopyKeepsItsLogForOneThatIsAway) {
  Story story(with_short_backlog());
  const NodeNumber away = story.copies(0)[1];
  story.kill(away);
  story.run_for(10s);
  for (const NodeNumber node : story.copies(0)) story.process(node)->data().compact();
  story.run_for(2s);
  for (const NodeNumber node : story.copies(0)) ASSERT_GT(counters(story, node).snapshots, 0);
  const NodeNumber primary = story.primary(0);
  ask(story, story.candidate(0), "FAILOVER");
  story.run_for(2s);
  ASSERT_NE(story.primary(0), primary);
  story.heal();
  EXPECT_EQ(counters(story, away).rebuilds, 0);
}

STORY(CatchUp, APrimaryReadsTheLogOfItsEarlierRuns) {
  Story story(with_short_backlog());
  const NodeNumber away = story.copies(0)[1];
  story.kill(away);
  story.run_for(10s);
  const Nodes others = story.copies(0);
  for (const NodeNumber node : others) story.process(node)->data().compact();
  story.run_for(2s);
  for (const NodeNumber node : others) story.cut_power(node);
  for (const NodeNumber node : others) story.start(node);
  story.run_for(5s);
  story.heal();
  EXPECT_EQ(counters(story, away).rebuilds, 0);
}

STORY(CatchUp, ASkimEndsInALoadIfTheShardLosesACopyMeanwhile) {
  for (const bool loses_a_copy : {false, true}) {
    Story story(with_slow_loads({.shards = 1, .spares = 1, .racks = 4}));
    story.run_for(30s);
    const NodeNumber away = story.copies(0)[1];
    story.kill(away);
    story.run_for(40s);
    ASSERT_EQ(story.copies(0).size(), 3);
    const auto before = probes();
    story.start(away);
    story.run_for(300ms);
    ASSERT_EQ(story.process(away)->data().replica().stats().status.phase,
              replication::Status::Phase::kLoading);
    if (loses_a_copy) story.kill(story.candidate(0));
    story.run_for(20s);
    EXPECT_EQ(probes()["load_skimmed"] - before.at("load_skimmed"), loses_a_copy ? 0 : 1);
    EXPECT_EQ(probes()["skim_given_up"] - before.at("skim_given_up"), loses_a_copy ? 1 : 0);
    EXPECT_EQ(std::ranges::count(story.copies(0), away), loses_a_copy ? 1 : 0);
    EXPECT_EQ(counters(story, away).rebuilds, 0);
    story.heal();
  }
}

STORY(CatchUp, ANodeGoesBackToTheFilesThatItSkimmedIfItsShardDiesJustThen) {
  Story story(with_slow_loads({.shards = 3, .spares = 1, .racks = 10}));
  story.run_for(30s);
  const NodeNumber away = story.copies(0)[1];
  story.kill(away);
  story.run_for(40s);
  story.clients.stop();
  const auto skims = probes()["load_skimmed"];
  story.start(away);
  story.run_for(300ms);
  story.set_disk(away, DiskTrouble::kNone, 3s);
  ASSERT_TRUE(story.run_until([&] { return probes()["load_skimmed"] > skims; }, 20s, 1ms));
  const Nodes copies = story.copies(0);
  for (const NodeNumber node : copies) story.kill(node);
  story.run_for(3s);
  story.set_disk(away, DiskTrouble::kNone, story.plan.sync_time);
  story.run_for(30s);
  EXPECT_EQ(story.process(away)->data().replica().stats().status.shard, ShardId(0));
  story.clients.start();
  story.heal();
}

STORY(CatchUp, CopiesCompactOneAtATime) {
  Plan plan{.shards = 1, .command_gap = 5ms, .sync_time = 10ms};
  plan.replication.compact_after_bytes = 5000;
  Story story(plan);
  story.run_for(1s);
  const Nodes copies = story.copies(0);
  const auto compacts = [&](NodeNumber node) {
    return story.process(node)->data().replica().stats().writing_snapshot;
  };
  EXPECT_FALSE(story.run_until([&] { return std::ranges::count_if(copies, compacts) > 1; }, 60s, 1ms));
  for (const NodeNumber node : copies) EXPECT_GT(counters(story, node).snapshots, 10);
  story.heal();
}

}  // namespace
}  // namespace quorate::sim
