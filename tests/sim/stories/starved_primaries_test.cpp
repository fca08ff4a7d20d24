// A node that lacks processor time does not lead while a copy that has enough could.
#include "sim/faults/noise.h"
#include "sim/stories/ward.h"

namespace quorate::sim {
namespace {

void starve(Story& story, NodeNumber node) { story.share_cores({node}, 1).add_busy_loops(20); }

// Its bus thread outranks the busy loops, so amid this noise its echoes do not stand out.
STORY(StarvedPrimaries, OneGivesWayAmidAPeaksNoiseAndIsNotGivenItsShardBack) {
  for (std::uint64_t seed = 1; seed <= 3; ++seed) {
    Ward ward({.seed = seed, .shards = 5, .racks = 5, .latency = 5ms});
    Random noise(seed);
    lag_now_and_then(ward, noise);
    ward.run_for(3s);
    const NodeNumber starved = ward.primary(0);
    starve(ward, starved);
    EXPECT_TRUE(ward.run_until([&] { return ward.primary(0) != starved; }, 5s)) << seed;
    ward.meter.stop();
    EXPECT_FALSE(ward.run_until([&] { return ward.primary(0) == starved; }, 20s)) << seed;
  }
}

// With no third copy, echoes have nothing to be compared with.
STORY(StarvedPrimaries, OneGivesWayToItsOnlyReplica) {
  for (const bool in_bursts : {false, true}) {
    Ward ward;
    ward.kill(ward.copies(0)[2]);
    ward.run_for(2s);
    const NodeNumber starved = ward.primary(0);
    in_bursts ? void(ward.inflict("stutter", {starved})) : starve(ward, starved);
    EXPECT_TRUE(ward.run_until([&] { return ward.primary(0) != starved; }, 5s)) << in_bursts;
    EXPECT_FALSE(ward.run_until([&] { return ward.primary(0) == starved; }, 20s)) << in_bursts;
  }
}

// The shard is idle, so nothing has dropped the starved replica as slow.
STORY(StarvedPrimaries, AFailoverPassesOverAStarvedReplica) {
  for (const Loss loss : {Loss::kKill, Loss::kPause}) {
    Story story({.shards = 5, .racks = 5});
    story.clients.stop();
    const Nodes copies = story.copies(0);
    story.share_cores({copies[1]}, 1).add_busy_loops(40);
    story.run_for(10s);
    ASSERT_EQ(story.copies(0), copies);
    story.lose({copies[0]}, loss);
    ASSERT_TRUE(story.run_until([&] { return story.primary(0) != copies[0]; }, 2s));
    EXPECT_EQ(story.primary(0), copies[2]);
  }
}

STORY(StarvedPrimaries, NoneGivesWayWhileAllAreStarved) {
  Ward ward;
  const Task end = ward.share_cores(ward.all(), 2).add_busy_loops(60);
  ward.run_for(15s);
  end();
  ward.run_for(10s);
  EXPECT_EQ(ward.events("take-over"), 0);
}

// Each of its turns comes so late that it counts as a stall.
STORY(StarvedPrimaries, OneThatCannotGiveWayStillTakesWrites) {
  Story story({.shards = 5, .racks = 5});
  for (const NodeNumber node : story.copies(0)) story.share_cores({node}, 1).add_busy_loops(100);
  story.run_for(2s);
  for (int write = 0; write < 5; ++write) EXPECT_LT(story.outage(), 5);
}

// A zone is lost and returns, while every fifth of the other nodes is starved.
STORY(StarvedPrimaries, AZoneFailsOverAndReturnsAmongThem) {
  for (const Loss loss : {Loss::kKill, Loss::kPause, Loss::kPartition}) {
    Story story({.shards = 30, .spares = 3, .racks = 9, .zones = 3, .keys_per_shard = 1});
    const auto in_zone = [&](NodeNumber node) { return story.machine(node).rack % 3 == 0; };
    for (const NodeNumber node : story.all()) {
      if (node % 5 == 0) story.share_cores({node}, 1).add_busy_loops(100);
    }
    story.run_for(5s);
    story.lose(story.nodes(in_zone), loss);
    EXPECT_LT(seconds(story.clients.longest_outage(11s)), 6);
    story.regain(story.nodes(in_zone), loss);
    EXPECT_LT(seconds(story.clients.longest_outage(11s)), 6);
  }
}

}  // namespace
}  // namespace quorate::sim
