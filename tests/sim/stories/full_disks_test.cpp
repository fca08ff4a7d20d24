// A shard none of whose disks can be written.
#include "sim/stories/story.h"

namespace quorate::sim {
namespace {

STORY(FullDisks, APrimaryHandsOverToNoReplicaThatHasYetToFindItsDiskFull) {
  Story story({.shards = 3});
  story.clients.stop();
  story.run_for(1s);
  const Nodes copies = story.copies(0);
  for (const NodeNumber node : copies)
    story.set_disk(node, DiskTrouble::kFull, node == copies[0] ? story.plan.sync_time : 100ms);
  story.process(copies[0])->submit(
      {.slot = static_cast<Slot>(story.key_of(0) + 1), .write = true, .padding = 4000});
  for (int second = 0; second < 15; ++second) {
    story.run_for(1s);
    ASSERT_EQ(story.read(story.primary(0), 0), Outcome::kDone) << second;
  }
  for (const NodeNumber node : copies) story.set_disk(node, DiskTrouble::kNone, story.plan.sync_time);
  story.heal();
}

STORY(FullDisks, AShardServesReadsThoughAWriteIsStuckOnEveryCopy) {
  Story story({.shards = 1});
  story.clients.stop();
  story.run_for(1s);
  const NodeNumber primary = story.primary(0);
  for (const NodeNumber node : story.all()) story.set_disk(node, DiskTrouble::kFull, story.plan.sync_time);
  story.process(primary)->submit(
      {.slot = static_cast<Slot>(story.key_of(0) + 1), .write = true, .padding = 4000});
  for (int second = 0; second < 15; ++second) {
    story.run_for(1s);
    ASSERT_EQ(story.read(primary, 0), Outcome::kDone) << second;
  }
  for (const NodeNumber node : story.all()) story.set_disk(node, DiskTrouble::kNone, story.plan.sync_time);
  story.heal();
}

}  // namespace
}  // namespace quorate::sim
