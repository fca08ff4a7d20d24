// A renewal of the roll holds up no failover, and nothing holds up a renewal for good.
#include "sim/stories/story.h"

namespace quorate::sim {
namespace {

using namespace cluster;

// A voter whose last save happened to be quick must not take the election for stuck.
STORY(Renewals, WaitForAnElectionOnTheSlowestVotersDisk) {
  for (std::uint64_t seed = 1; seed <= 400; ++seed) {
    Story story(with_memory_acks({.seed = seed, .shards = 6, .racks = 3}));
    Random random(seed);
    int step = -10;
    for (; step < 200 && story.events("take-over") < 2; ++step) {
      for (const NodeNumber node : story.all())
        story.set_disk(node, DiskTrouble::kNone, random.between(300ms, 2400ms));
      if (step == 0) story.lose(story.rack(0), Loss::kKill);
      story.run_for(100ms);
    }
    EXPECT_LT(step * 100ms, 10s) << "seed " << seed;
    EXPECT_EQ(story.events("renewal"), 0) << "seed " << seed;
  }
}

// The primary hears of each FAIL from its one neighbour, and its shard's election cannot end.
STORY(Renewals, ComeThoughAVoterKeepsRefutingItsFail) {
  for (std::uint64_t seed = 1; seed <= 40; ++seed) {
    Story story({.seed = seed, .shards = 5});
    const Nodes copies = story.copies(0);
    story.network.impair({copies[0]}, story.all_but({copies[2]}), {});
    if (seed % 2 == 1) story.network.impair({copies[1]}, story.all(), {});
    story.network.impair(story.all(), story.all(), {Story::kinds<Prepare, Accept, RelayBatch>()});
    EXPECT_TRUE(story.run_until([&] { return story.events("renewal") > 0; }, 20s)) << "seed " << seed;
  }
}

}  // namespace
}  // namespace quorate::sim
