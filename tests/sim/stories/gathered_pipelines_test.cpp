// With gather-pipelines, busy clients share fewer rounds.
#include "sim/stories/story.h"

namespace quorate::sim {
namespace {

Plan gathering(bool on) {
  Plan plan{.shards = 1, .latency = 50us, .sync_time = 400us};
  plan.replication.frame_bytes = 8 << 10;
  plan.storage.ring_bytes = 64 << 10;
  plan.replication.gather_pipelines = on;
  return plan;
}

// How long a read takes just after a write to another key, in a shard of writers whose disks have turned
// slow.
Duration read_behind_a_slow_write(bool on) {
  Story story(gathering(on));
  const NodeNumber primary = story.primary(0);
  story.clients.stop();
  for (int i = 0; i < 300; ++i) story.write(primary, 0);
  story.run_for(1s);
  for (const NodeNumber node : story.all()) story.set_disk(node, DiskTrouble::kNone, 200ms);
  story.process(primary)->submit({story.key_of(0), true});
  story.run_for(300us);
  const Instant asked = story.now();
  EXPECT_EQ(story.clients.call(primary, {static_cast<Slot>(story.key_of(0) + 1), false}), Outcome::kDone);
  return story.now() - asked;
}

STORY(GatheredPipelines, AReadWaitsOnlyBrieflyForOtherClientsWrites) {
  EXPECT_LE(read_behind_a_slow_write(false), 1ms);  // A call looks for its reply each millisecond.
  EXPECT_THAT(read_behind_a_slow_write(true), testing::AllOf(testing::Gt(1ms), testing::Lt(3ms)));
}

}  // namespace
}  // namespace quorate::sim
