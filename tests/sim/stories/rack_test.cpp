// A rack's silence is acted on early, and nothing less is. Its ballots take the short ways.
#include "sim/rack_loss.h"
#include "sim/stories/story.h"

namespace quorate::sim {
namespace {

using namespace cluster;  // NOLINT(google-build-using-namespace)

// Seven racks of three hosts, each with three nodes.
constexpr unsigned kShards = 21;
Plan seven_racks() {
  return {.shards = kShards, .racks = 7, .nodes_per_host = 3, .keys_per_shard = 1, .command_gap = 5ms};
}

void stall(Story& story, const Nodes& nodes, Duration length) {
  for (const NodeNumber node : nodes) {
    Process* process = story.process(node);
    process->pause(Process::Part::kAll);
    story.stage.after(length, [process] { process->resume(Process::Part::kAll); });
  }
}

Nodes host(Story& story, unsigned number) {
  return story.nodes([&](NodeNumber node) { return story.machine(node).host == number; });
}

STORY(SilentRack, IsFailedOverInHalfTheTimeOfOneHost) {
  for (const Loss loss : {Loss::kPause, Loss::kPowerCut, Loss::kPartition}) {
    Story story(seven_racks());
    story.run_for(2s);
    story.lose(story.rack(0), loss);
    EXPECT_LT(story.outage(), 0.25);
    story.run_for(2s);
    EXPECT_EQ(story.events("take-over"), kShards / 7);
    story.regain(story.rack(0), loss);
    story.heal();
  }
}

STORY(SilentRack, IsFoundWithNoLoad) {
  Story story(seven_racks());
  story.clients.stop();
  story.run_for(2s);
  story.lose(story.rack(0), Loss::kPowerCut);
  EXPECT_TRUE(story.run_until([&] { return story.events("take-over") == kShards / 7; }, 300ms, 1ms));
}

STORY(SilentRack, IsNotOneStalledHost) {
  Story story(seven_racks());
  for (unsigned number = 0; number < 21; ++number) {
    story.run_for(1s);
    stall(story, host(story, number), 300ms);
  }
  EXPECT_EQ(story.events("fail"), 0);
}

STORY(SilentRack, IsNotABriefStall) {
  Story story(seven_racks());
  for (unsigned rack = 0; rack < 7; ++rack) {
    story.run_for(2s);
    stall(story, story.rack(rack), 100ms);
  }
  story.run_for(1s);
  EXPECT_EQ(story.events("fail"), 0);
}

STORY(SilentRack, IsNotOneThatAMinorityCannotReach) {
  Story story(seven_racks());
  story.run_for(2s);
  for (const unsigned other : {1, 2}) story.network.impair(story.rack(0), story.rack(other), {kDatagrams});
  story.run_for(5s);
  EXPECT_GT(story.events("suspect"), 0);
  EXPECT_EQ(story.events("fail"), 0);
}

STORY(SilentRack, IsNotASuddenlySlowNetwork) {
  Story story(seven_racks());
  story.run_for(2s);
  story.network.impair(story.all(), story.all(), {.loss = 0.01, .delay = 150ms});
  story.run_for(10s);
  EXPECT_EQ(story.events("fail"), 0);
}

STORY(SilentRack, IsNotANoisyCluster) {
  Story story(seven_racks());
  story.network.impair(story.all(), story.all(), {.loss = 0.01, .delay = 25ms});
  Random& random = story.stage.random;
  for (unsigned i = 0; i < 200; ++i) {
    story.run_for(100ms);
    stall(story, host(story, random.below(21)), random.between(5ms, 120ms));
  }
  EXPECT_EQ(story.events("fail"), 0);
}

// A partition seldom cuts every path at once.
STORY(SilentRack, CostsLittleMoreIfItsPrimaryHasJustDroppedAHealthyReplica) {
  Story story(seven_racks());
  story.run_for(2s);
  const Nodes copies = story.copies(0);
  story.network.impair({copies[0]}, {copies[2]}, {});
  story.await("evict", copies[0]);
  story.run_for(10ms);
  story.lose(story.rack(story.machine(copies[0]).rack), Loss::kPartition);
  EXPECT_LT(story.outage(), 0.3);
}

// Rebalancing keeps a renewal waiting, and the rack goes just before that wait runs out.
STORY(SilentRack, IsFailedOverBeforeARenewalThatWasAboutToBegin) {
  Story story(seven_racks());
  story.run_for(2s);
  const unsigned renewals = story.events("renewal");
  for (unsigned shard = 0; shard < 18; ++shard) {
    story.process(story.candidate(shard))->request("FAILOVER", "", nullptr);
    story.run_for(76ms);
  }
  story.lose(story.rack(3), Loss::kPause);
  EXPECT_LT(story.outage(), 0.25);
  EXPECT_EQ(story.events("renewal"), renewals);
  story.run_for(3s);
  EXPECT_EQ(story.events("renewal"), renewals + 1);
}

// The rack goes at each step of a renewal, with its driver or without.
STORY(SilentRack, IsNotHeldUpByARenewalThatItOverlaps) {
  for (const std::size_t step : {Message(PreVote{}).index(), Message(RenewalAccept{}).index()}) {
    for (const unsigned racks_away : {0, 1}) {
      Plan plan = seven_racks();
      plan.shards = 28;
      Story story(plan);
      story.run_for(2s);
      NodeNumber driver = kNobody;
      story.filter = [&](NodeNumber from, NodeNumber, std::string_view bytes) {
        if (driver == kNobody && kind_of(bytes) == step) {
          driver = from;
          const Nodes rack = story.rack((story.machine(driver).rack + racks_away) % 7);
          story.stage.after(0us, [&story, rack] { story.lose(rack, Loss::kPause); });
        }
        return true;
      };
      story.process(story.candidate(0))->request("FAILOVER", "", nullptr);
      ASSERT_TRUE(story.run_until([&] { return driver != kNobody; }, 5s, 1ms));
      EXPECT_LT(story.outage(), 0.25) << step << ", " << racks_away;
    }
  }
}

// It hears of its FAIL through the host that is cut last, and could refute it for as long as that takes.
STORY(SilentRack, IsFailedOverThoughItsPrimaryStillReachesItsSuccessor) {
  Story story(seven_racks());
  story.run_for(2s);
  const NodeNumber primary = story.primary(0);
  const Nodes rack = story.rack(story.machine(primary).rack);
  const auto is_cut_early = [&](NodeNumber node) {
    return story.machine(node).rack != story.machine(primary).rack &&
           story.machine(node).host != story.machine(story.candidate(0)).host;
  };
  story.network.impair(rack, story.nodes(is_cut_early), {});
  // Its refutation outruns the successor's ballot.
  story.network.impair({story.candidate(0)}, story.nodes(is_cut_early), {.loss = 0, .least_delay = 5ms});
  EXPECT_TRUE(story.run_until([&] { return story.primary(0) != primary; }, 500ms, 1ms));
}

STORY(SilentRack, IsFailedOverBeforeAGradualCutIsComplete) {
  for (const std::uint64_t seed : {1, 2, 3}) {
    Plan plan = seven_racks();
    plan.seed = seed;
    plan.latency = 7ms;
    Story story(plan);
    story.clients.longest_outage(2s);
    cut_off_gradually(story, story.rack(0), 1500ms);
    EXPECT_LT(story.clients.longest_outage(2500ms), 1s) << seed;
  }
}

// It loses one replica's rack and then the other's, while it can still reach most voters.
STORY(SilentRack, NeverCostsAPrimaryItsLastReplica) {
  for (const Duration gap : {0ms, 30ms, 55ms, 70ms, 300ms}) {
    Story story(seven_racks());
    story.run_for(1500ms);
    const Nodes copies = story.copies(0);
    for (const NodeNumber replica : {copies[2], copies[1]}) {
      story.network.impair({copies[0]}, story.rack(story.machine(replica).rack), {});
      story.run_for(gap);
    }
    EXPECT_FALSE(story.run_until([&] { return story.copies(0).size() < 2; }, 1s, 1ms)) << gap.count();
  }
}

STORY(ShortBallots, NeedNoPrepareOfTheirOwnWhenARackIsKilled) {
  Story story(seven_racks());
  story.run_for(2s);
  unsigned prepares = 0;
  story.drop<Prepare>([&](NodeNumber, NodeNumber, const Prepare&) { return ++prepares == 0; });
  story.lose(story.rack(0), Loss::kKill);
  EXPECT_LT(story.outage(), 0.05);
  EXPECT_EQ(story.events("take-over"), kShards / 7);
  EXPECT_EQ(story.events("evict"), 2 * kShards / 7);
  EXPECT_EQ(prepares, 0);
}

STORY(LastCopy, DoesNotWaitIfItsShardWasShortAlreadyAndANodeCanJoin) {
  for (const unsigned second : {0, 1}) {
    Story story({.shards = 5, .spares = 1});
    story.run_for(2s);
    story.kill(story.copies(0)[2]);
    story.run_for(1s);
    ASSERT_EQ(story.copies(0).size(), 2);
    story.kill(story.copies(0)[second]);
    EXPECT_LT(story.outage(), 0.1) << second;
    story.heal();
  }
}

// They may be the first of a general crash.
STORY(LastCopy, WaitsIfTheOtherTwoDieTogether) {
  for (const Duration gap : {0ms, 100ms}) {
    Story story({.shards = 5, .spares = 1});
    story.run_for(2s);
    const Nodes copies = story.copies(0);
    story.kill(copies[2]);
    story.run_for(gap);
    story.kill(copies[0]);
    EXPECT_FALSE(story.run_until([&] { return story.copies(0).size() == 1; }, 290ms, 1ms)) << gap.count();
    story.heal();
  }
}

STORY(ShortBallots, LetNoDeafPrimaryDropItsReplicas) {
  Story story({.shards = 5});
  story.run_for(2s);
  const Record before = story.record(0);
  const NodeNumber deaf = story.primary(0);
  story.network.impair(story.all_but({deaf}), {deaf}, {}, true);
  story.run_for(8s);
  EXPECT_NE(story.primary(0), deaf);
  for (const unsigned place : {1, 2})
    EXPECT_FALSE(story.records.ever_dropped(before, before.in_sync[place].copy));
}

}  // namespace
}  // namespace quorate::sim
