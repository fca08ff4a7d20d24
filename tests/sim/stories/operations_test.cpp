// Planned work, restarts and the cost of a quiet cluster.
#include "sim/bus_meter.h"
#include "sim/stories/story.h"

namespace quorate::sim {
namespace {

using Damage = World::Damage;

// The busiest node's bytes a second.
double peak_bus_rate(Story& story) {
  std::vector<std::uint64_t> before;
  for (const NodeNumber node : story.all()) before.push_back(story.bus_bytes_sent(node));
  story.run_for(5s);
  std::uint64_t most = 0;
  for (const NodeNumber node : story.all()) most = std::max(most, story.bus_bytes_sent(node) - before[node]);
  return static_cast<double>(most) / 5;
}

// Runs until the rebalancer has had its chance to spread the primaries, and has nothing more to do.
void settle(Story& story) {
  const Instant give_up = story.now() + 90s;
  Instant changed_at = story.now();
  story.on_moment = [&](std::string_view moment, NodeNumber) {
    if (moment == "take-over" || moment == "admit" || moment == "evict" || moment == "renewal")
      changed_at = story.now();
  };
  story.run_for(story.plan.cluster.timing.rebalance_after + 2s);
  EXPECT_TRUE(story.run_until([&] { return story.now() > changed_at + 3s; }, give_up - story.now()));
  story.on_moment = nullptr;
}

STORY(Bus, ItsCostIsFlatAndItRaisesNoFalseFail) {
  for (const unsigned nodes : {60, 180, 540}) {
    Story story({.shards = nodes / 3, .racks = 4, .keys_per_shard = 1, .command_gap = 500ms});
    const BusMeter meter(story);
    settle(story);
    EXPECT_LT(peak_bus_rate(story), 10'000) << nodes;
    EXPECT_EQ(story.events("fail"), 0);

    for (const NodeNumber node : story.rack(0)) story.kill(node);
    story.run_for(5s);
    const unsigned fails = story.events("fail");
    settle(story);
    EXPECT_LT(peak_bus_rate(story), 10'000) << nodes;
    EXPECT_LT(meter.peak(), 1'000'000) << nodes;
    EXPECT_EQ(story.events("fail"), fails);
    EXPECT_EQ(story.events("node-back"), 0);
  }
}

STORY(HandOver, AskedTwiceUnderLoadItHappensOnceInMilliseconds) {
  Story story({.command_gap = 1ms});
  const NodeNumber candidate = story.candidate(0);
  story.process(candidate)->request("FAILOVER", "", nullptr);
  const Instant asked = story.now();

  EXPECT_TRUE(ask(story, candidate, "FAILOVER").ok);
  story.outage();
  EXPECT_LT(story.now() - asked, 50ms);
  EXPECT_EQ(story.primary(0), candidate);
  EXPECT_EQ(story.copies(0).size(), 3);
  EXPECT_EQ(story.events("take-over"), 1);
  EXPECT_EQ(story.history.writes_in_doubt(), 0);
  story.heal();
}

STORY(Placement, AfterRollingRestartsAnyRackMayBeLost) {
  Story story({.shards = 9});
  for (const NodeNumber node : story.all()) {
    story.process(node)->stop(true);
    ASSERT_TRUE(story.run_until([&] { return story.process(node) == nullptr; }, 5s));
    story.heal();
  }
  EXPECT_EQ(story.history.writes_in_doubt(), 0);
  for (unsigned rack = 0; rack < 3; ++rack) {
    story.run_for(30s);
    story.network.impair(story.rack(rack), story.all_but(story.rack(rack)), {});
    EXPECT_LT(story.outage(), 1.5) << rack;
    story.heal();
  }
}

STORY(ColdStart, EveryNodeComesBackAtANewAddress) {
  Story story({});
  for (const NodeNumber node : story.all()) {
    story.kill(node);
    story.change_address(node);
  }
  story.heal();
}

FOLDER_STORY(ColdStart, OneReplicaOfEachShardMayHaveABadFolder) {
  Story story({});
  for (const NodeNumber node : story.all()) story.back_up(node);
  story.run_for(3s);
  for (const NodeNumber node : story.all()) story.kill(node);
  story.damage(story.candidate(0), Damage::kOlder);
  story.damage(story.candidate(1), Damage::kCorrupt);
  story.damage(story.candidate(2), Damage::kEmpty);
  story.heal();
}

STORY(ColdStart, SyncedCopiesComeBackFromALossOfPower) {
  for (const bool rings_left : {false, true}) {
    Story story({});
    for (const NodeNumber node : story.all()) story.cut_power(node, rings_left);
    story.heal();
  }
}

STORY(ColdStart, UnsyncedCopiesWaitForAnOperatorAndKeepWhatWasSynced) {
  Story story(with_memory_acks({}));
  ASSERT_EQ(story.clients.call(story.primary(0), {story.key_of(0), true, true}), Outcome::kDone);
  story.run_for(20ms);
  for (const NodeNumber node : story.all()) story.cut_power(node);
  for (const NodeNumber node : story.all()) story.start(node);
  story.run_for(20s);
  for (const NodeNumber node : story.all()) EXPECT_EQ(story.read(node, 0), Outcome::kRefused);

  ASSERT_TRUE(recover(story, 0));
  ASSERT_GT(story.history.length(story.key_of(0)), 0);
  story.heal();
}

STORY(Moves, AFailureAtAnyStepLeavesOneOwnerWithAllTheData) {
  enum { kSource, kTarget, kAsked };
  for (int steps = 1; steps <= 5; ++steps) {
    for (const int victim : {kSource, kTarget, kAsked}) {
      for (const bool killed : {true, false}) {
        Story story({.spares = 3, .command_gap = 10ms});
        const NodeNumber asked = story.candidate(2);
        ASSERT_TRUE(ask(story, asked, "RESHARD", R"({"shards": 4, "confirm": true})").ok);
        for (int step = 0; step < steps; ++step) story.await("move");

        const NodeNumber node = victim == kAsked ? asked : story.primary(victim == kSource ? 0 : 3);
        Process* process = story.process(node);
        killed ? story.kill(node) : process->pause(Process::Part::kAll);
        story.run_for(3s);
        process->resume(Process::Part::kAll);
        story.start(node);
        EXPECT_TRUE(story.run_until([&] { return story.record(3).slots.size() == kSlotCount / 4; }, 60s));
        story.heal();
      }
    }
  }
}

STORY(Status, TheFirstAnswerAfterTheVotersAreLostSaysSo) {
  Story story({.shards = 5, .racks = 5});
  const NodeNumber asked = story.primary(0);
  EXPECT_THAT(ask(story, asked, "STATUS").text, testing::HasSubstr(R"("state":"ok","weak_spots":)"));
  for (const unsigned shard : {1, 2, 3}) story.cut_power(story.primary(shard));
  const std::string status = ask(story, asked, "STATUS").text;
  EXPECT_THAT(status, testing::HasSubstr("shard 3 is down"));
  EXPECT_THAT(status, testing::HasSubstr(R"("state":"down","weak_spots":)"));
}

STORY(Status, ASideWithoutAMajoritySaysSo) {
  Story story({.shards = 5, .racks = 5});
  const Nodes side = story.copies(0);
  const auto status = [&](NodeNumber node) { return ask(story, node, "STATUS").text; };
  story.network.impair(side, story.all_but(side), {});
  story.run_for(4s);
  for (const NodeNumber node : side) {
    EXPECT_THAT(status(node), testing::HasSubstr("this node reaches 1 of 5 voters"));
    EXPECT_THAT(status(node), testing::HasSubstr(R"("state":"down","weak_spots":)"));
  }
  EXPECT_THAT(status(story.primary(1)), testing::Not(testing::HasSubstr("isolated")));
  story.heal();
  for (const NodeNumber node : side)
    EXPECT_THAT(status(node), testing::HasSubstr(R"("state":"ok","weak_spots":)"));
}

}  // namespace
}  // namespace quorate::sim
