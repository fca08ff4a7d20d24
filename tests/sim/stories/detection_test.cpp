// What failure detection costs in packets, and that its economies make no false FAIL.
#include "sim/rack_loss.h"
#include "sim/stories/story.h"

namespace quorate::sim {
namespace {

// The packets that cross the network in the three seconds after the loss, routine probes included. Addressing
// each voter directly takes two to four times as many, and misses both times.
STORY(Relays, KeepARackLossWithinASlowNetwork) {
  for (const Loss loss : {Loss::kKill, Loss::kPause}) {
    const Aftermath aftermath = lose_a_rack({.loss = loss, .capacity = {20'000}, .latency = 5ms});
    SCOPED_TRACE(aftermath.summary());
    // An outage is rounded up to the next 5 ms. See journal/bugs/tests/rack-loss-story-passes-by-its-seed.md.
    EXPECT_LT(aftermath.outage, loss == Loss::kKill ? 150ms + 1us : 300ms);
    EXPECT_LT(aftermath.packets.datagrams, 100'000);
    EXPECT_LT(aftermath.peak_bus_bytes, 1'000'000);
    EXPECT_EQ(aftermath.take_overs, aftermath.primaries_lost);
    EXPECT_EQ(aftermath.renewals, 1);
  }
}

STORY(Relays, ThatDieOnlyDelayAnElection) {
  Story story({.shards = 31, .racks = 3, .nodes_per_host = 11, .keys_per_shard = 1});
  story.run_for(2s);
  for (unsigned shard = 0; shard < 15; ++shard) story.kill(story.primary(shard));
  EXPECT_LT(story.outage(), 1.5);
  EXPECT_EQ(story.events("take-over"), 15);
}

// Cuts a candidate's bus off from its primary's for three seconds. Returns the checks asked for.
unsigned checks_during_false_alarm(const Plan& plan) {
  Story story(plan);
  story.run_for(2s);
  const NodeNumber suspect = story.primary(0);
  story.network.impair({suspect}, {story.candidate(0)}, {.packets = kDatagrams});
  unsigned count = 0;
  story.drop<cluster::Check>([&](NodeNumber, NodeNumber, const auto&) {
    ++count;
    return false;
  });
  story.run_for(3s);
  EXPECT_GT(story.events("suspect"), 0);
  for (const char* kind : {"fail", "stand", "take-over", "evict"}) EXPECT_EQ(story.events(kind), 0) << kind;
  return count;
}

STORY(Sample, SparesTheRollASuspicionThatKeepsProvingFalse) {
  Plan plan{.shards = 60, .keys_per_shard = 1};
  // Each end asks the whole roll once, and then eight voters every 300 ms or so.
  EXPECT_LT(checks_during_false_alarm(plan), 2 * (60 + 9 * 8));
  plan.cluster.large_roll = 60;
  EXPECT_GT(checks_during_false_alarm(plan), 2 * 5 * 59);
}

STORY(Sample, PassesOnAStrangersTrueSuspicion) {
  Story story({.shards = 30, .spares = 1, .keys_per_shard = 1});
  story.run_for(2s);
  const Nodes spares = story.nodes([&](NodeNumber node) {
    return std::ranges::none_of(story.records.newest(), [&](const auto& shard) {
      return shard.second.find(story.machine(node).folder.id) != nullptr;
    });
  });
  story.cut_power(spares.at(0));
  EXPECT_TRUE(story.run_until([&] { return story.events("fail") > 0; }, 5s));
}

STORY(IndirectProbers, WaitLongerWhileSuspectsAreSlowToAnswer) {
  Story story({.shards = 5});
  const auto stall_past_suspicion = [&](unsigned shard, Duration length) {
    Process* primary = story.process(story.primary(shard));
    primary->pause(Process::Part::kBus);
    story.await("suspect");
    story.run_for(length);
    primary->resume(Process::Part::kBus);
    story.run_for(200ms);
  };
  story.run_for(2s);
  stall_past_suspicion(0, 150ms);
  stall_past_suspicion(1, 350ms);
  EXPECT_EQ(story.events("fail"), 0);
  story.run_for(4s);
  stall_past_suspicion(2, 350ms);
  EXPECT_GT(story.events("fail"), 0);
}

STORY(EarlyBallot, ClaimsNothingWithoutAFail) {
  Story story({.shards = 5});
  story.run_for(2s);
  const Epoch epoch = story.record(0).epoch;
  story.network.impair({story.primary(0)}, {story.candidate(0)}, {.packets = kDatagrams});
  unsigned requests = 0;
  story.drop<cluster::Check>([&](NodeNumber, NodeNumber, const cluster::Check& check) {
    requests += check.prepare.has_value();
    return false;
  });
  story.run_for(3s);
  EXPECT_GT(requests, 0);
  EXPECT_EQ(story.record(0).epoch, epoch);
}

}  // namespace
}  // namespace quorate::sim
