// The least values that the settings accept must work on ordinary disks and a busy machine.
#include "sim/stories/story.h"

namespace quorate::sim {
namespace {

Plan with_least_evict_after(Plan plan) {
  plan.replication.timing = {Timeouts{.evict_after = Timeouts::kShortest}};
  return plan;
}

STORY(ShortTimeouts, AReplicaIsAdmittedThoughASyncTakesAsLongAsEvictAfter) {
  for (const Duration sync_time : {20ms, 50ms, 200ms}) {
    Story story(
        with_least_evict_after({.replicas = 1, .command_gap = 2ms, .latency = 5ms, .sync_time = sync_time}));
    const NodeNumber replica = story.candidate(0);
    story.kill(replica);
    ASSERT_TRUE(story.run_until([&] { return story.copies(0).size() == 1; }, 5s));
    story.start(replica);
    EXPECT_TRUE(story.run_until([&] { return story.copies(0).size() == 2; }, 10s)) << to_millis(sync_time);
  }
}

STORY(ShortTimeouts, NoHealthyCopyIsDroppedForTheTimeThatASyncTakes) {
  for (const unsigned replicas : {1, 2}) {
    Story story(with_least_evict_after({.replicas = replicas, .command_gap = 5ms, .sync_time = 100ms}));
    story.run_for(2s);
    const auto drops = [&] { return story.events("evict") + story.events("take-over"); };
    const unsigned before = drops();
    story.run_for(10s);
    EXPECT_EQ(drops(), before) << replicas;
  }
}

STORY(ShortTimeouts, TheOnlyReplicaIsNotDroppedForAMomentsStall) {
  Story story(with_least_evict_after({.replicas = 1, .command_gap = 2ms}));
  const Nodes copies = story.copies(0);
  story.process(copies[1])->pause(Process::Part::kData);
  story.run_for(200ms);
  story.process(copies[1])->resume(Process::Part::kData);
  story.run_for(20ms);
  EXPECT_EQ(story.copies(0), copies);
  story.cut_power(story.primary(0));
  EXPECT_LT(story.outage(), 2);
}

STORY(ShortTimeouts, ABusyMachineIsNotSuspected) {
  Plan plan{.shards = 5, .latency = 5ms, .thread_lag = 6ms};
  plan.cluster.timing = {Timeouts{.node_timeout = Timeouts::kShortest}};
  Story story(plan);
  const unsigned before = story.events("suspect");
  story.run_for(20s);
  EXPECT_EQ(story.events("suspect"), before);
}

}  // namespace
}  // namespace quorate::sim
