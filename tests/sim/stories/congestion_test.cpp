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

// Probes and repeats at their usual pace would keep the queues full for good.
STORY(Congestion, ANetworkAtItsLimitFailsOverAndFailsNoHealthyNode) {
  for (const Loss loss : {Loss::kKill, Loss::kPowerCut}) {
    for (const unsigned capacity : {1300, 1000}) {
      const Aftermath aftermath =
          lose_a_rack({.nodes = 210, .loss = loss, .capacity = {capacity, 1000}, .latency = 20ms});
      EXPECT_LT(aftermath.outage, 10s) << aftermath.summary();
      EXPECT_EQ(aftermath.returns, 0) << aftermath.summary();
    }
  }
}

// Each rack holds two of the six voters, so the roll is due for renewal while two elections are under way.
STORY(Congestion, ARenewalLetsElectionsOnSlowDisksFinish) {
  for (std::uint64_t seed = 1; seed <= 10; ++seed) {
    Story story(with_memory_acks({.seed = seed, .shards = 6, .racks = 3}));
    for (const NodeNumber node : story.all()) story.set_disk(node, DiskTrouble::kNone, 1500ms);
    story.run_for(1s);
    story.lose(story.rack(0), Loss::kKill);
    story.run_until([&] { return story.events("take-over") == 2; }, 10s);
    EXPECT_EQ(story.events("take-over"), 2) << "seed " << seed;
    EXPECT_EQ(story.events("renewal"), 0) << "seed " << seed;
  }
}

// A save takes as long as the flushes ahead of it, so the voters' favours for a candidate end at odd times.
STORY(Congestion, RivalsDoNotSplitTheVotersOfUnevenDisks) {
  for (const std::uint64_t seed : {9, 20, 28, 38, 44, 50, 51, 83}) {
    Story story(with_memory_acks({.seed = seed, .shards = 6, .racks = 3}));
    Random random(seed);
    for (int step = -10; step < 80 && story.events("take-over") < 2; ++step) {
      for (const NodeNumber node : story.all())
        story.set_disk(node, DiskTrouble::kNone, random.between(600ms, 2400ms));
      if (step == 0) story.lose(story.rack(0), Loss::kKill);
      story.run_for(100ms);
    }
    EXPECT_EQ(story.events("take-over"), 2) << "seed " << seed;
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
