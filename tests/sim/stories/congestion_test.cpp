// A rack's loss on a network that can barely carry the failover.
#include "sim/rack_loss.h"
#include "sim/stories/story.h"

namespace quorate::sim {
namespace {

using namespace cluster;

// Every stream stalls at once, so every shard examines its primary.
STORY(Congestion, EchoesDoNotCrowdOutTheBallots) {
  for (std::uint64_t seed = 1; seed <= 2; ++seed) {
    const Aftermath aftermath =
        lose_a_rack({.nodes = 210, .capacity = {1500, 1000}, .latency = 20ms, .seed = seed});
    EXPECT_LT(aftermath.outage, 3s) << aftermath.summary();
  }
}

// Claims are lost until both candidates stand, and a renewal has put their first claims in doubt.
STORY(Congestion, RivalsLetASlowBallotFinish) {
  for (std::uint64_t seed = 1; seed <= 3; ++seed) {
    Story story({.seed = seed, .shards = 21, .racks = 7});
    const Nodes all = story.all_but({});
    story.network.impair(all, all,
                         {.packets = Story::kinds<Prepare, Promise, Accept, Accepted, Reject>(),
                          .loss = 0,
                          .delay = 200ms,
                          .least_delay = 200ms});
    story.drop<Accept>([](auto&&...) { return true; });
    story.lose(story.rack(0), Loss::kKill);
    story.run_for(2s);
    story.filter = nullptr;
    EXPECT_LT(story.outage(), 3) << "seed " << seed;
    story.heal();
  }
}

}  // namespace
}  // namespace quorate::sim
