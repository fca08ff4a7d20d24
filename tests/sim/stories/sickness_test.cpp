// Machines that work, but badly.
#include "sim/stories/ward.h"

namespace quorate::sim {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::Not;

// Returns the median of the seconds that it took.
double expect_routing_around(const Ailment& sickness, std::size_t rank, double within,
                             Duration first_retransmit) {
  std::vector<double> times;
  for (std::uint64_t seed = 1; seed <= 5; ++seed) {
    SCOPED_TRACE(fmt::format("{}, seed {}, {} ms", sickness.name, seed, to_millis(first_retransmit)));
    Ward ward({.seed = seed, .shards = 5, .racks = 5, .first_retransmit = first_retransmit});
    const NodeNumber sick = ward.copies(0)[rank];
    const Task cure = sickness.inflict(ward, {sick});
    const double took = ward.seconds_until_out(sick);
    fmt::print("{:12} out after {:.3f} s\n", sickness.name, took);
    EXPECT_LT(took, within);
    times.push_back(took);
    ward.run_for(50ms);
    EXPECT_LT(ward.meter.p99_over(5s), 2 * ward.calm);
    EXPECT_EQ(ward.events("admit"), 0);
    if (ward.events("fail") == 0) {
      EXPECT_THAT(ward.diagnosis(ward.primary(0)),
                  HasSubstr(fmt::format("host h{},", ward.machine(sick).host)));
    }

    cure();
    EXPECT_TRUE(ward.run_until([&] { return ward.in_sync(sick); }, 5s));
    EXPECT_EQ(ward.diagnosis(ward.primary(0)), "");
    ward.discharge();
  }
  std::ranges::sort(times);
  return times[times.size() / 2];
}

STORY(Sickness, ASickReplicaIsRoutedAroundAndComesBack) {
  for (const Ailment& sickness : ailments()) {
    for (const Duration first_retransmit : {8ms, 200ms})
      EXPECT_LT(expect_routing_around(sickness, 1, 0.5, first_retransmit), 0.35) << sickness.name;
  }
}

// A hand-over takes three trips over the slow link, and one that cannot drain is given up only after a while.
STORY(Sickness, ASickPrimaryIsReplacedAndComesBack) {
  for (const Ailment& sickness : ailments()) {
    const std::string_view name = sickness.name;
    for (const Duration first_retransmit : {8ms, 200ms})
      expect_routing_around(sickness, 0, name == "cap" || name == "long-delay" ? 1.5 : 0.5, first_retransmit);
  }
}

STORY(Sickness, APrimaryThatLosesPacketsIsAlwaysReplacedInTime) {
  for (std::uint64_t seed = 1; seed <= 200; ++seed) {
    Ward ward({.seed = seed, .shards = 5, .racks = 5});
    const NodeNumber sick = ward.primary(0);
    ward.inflict("loss", {sick});
    ASSERT_LT(ward.seconds_until_out(sick), 0.5) << "seed " << seed;
    ASSERT_EQ(ward.events("admit"), 0) << "seed " << seed;
  }
}

STORY(Sickness, ASlowPrimaryHandsOverWithNoWriteInDoubt) {
  for (const char* name : {"delay", "long-delay", "stutter", "slow-disk"}) {
    Ward ward;
    const NodeNumber sick = ward.primary(0);
    ward.inflict(name, {sick});
    EXPECT_LT(ward.seconds_until_out(sick), 1.5) << name;
    ward.run_for(1s);
    EXPECT_EQ(ward.history.writes_in_doubt(), 0) << name;
  }
}

STORY(Sickness, ASilentReplicaCostsFiftyMillisecondsAndABallot) {
  Ward ward;
  const Instant since = ward.now();
  ward.lose({ward.candidate(0)}, Loss::kPause);
  ward.run_for(1s);
  EXPECT_LT(ward.meter.percentile(100, since, since + 900ms), 50ms + 4 * ward.plan.sync_time + 4ms);
}

STORY(Sickness, AHungDiskIsFoundBeforeTheDeadline) {
  for (const std::size_t rank : {0, 1}) {
    for (const bool lone_writer : {false, true}) {
      Ward ward;
      const NodeNumber sick = ward.copies(0)[rank];
      if (lone_writer) {
        ward.meter.stop();
        ward.clients.stop();
        ward.run_for(10ms);
      }
      ward.process(sick)->pause(Process::Part::kDisk);
      ward.process(ward.primary(0))->submit({ward.key_of(0), true});
      EXPECT_LT(ward.seconds_until_out(sick), lone_writer ? 1.5 : 0.6) << rank << lone_writer;
    }
  }
}

STORY(Sickness, OnePauseOfThePrimaryIsNoSickness) {
  for (const Duration pause : {30ms, 100ms, 200ms, 280ms}) {
    Ward ward;
    const Nodes copies = ward.copies(0);
    ward.lose({copies[0]}, Loss::kPause);
    ward.run_for(pause);
    ward.regain({copies[0]}, Loss::kPause);
    ward.run_for(3s);
    EXPECT_EQ(ward.copies(0), copies) << pause.count();
  }
}

STORY(Sickness, APrimaryThatFallsSickAfterDroppingAReplicaIsStillReplaced) {
  for (const char* name : {"delay", "loss", "cap"}) {
    Ward ward;
    const Nodes copies = ward.copies(0);
    const Task cure = ward.inflict("long-delay", {copies[2]});
    ward.seconds_until_out(copies[2]);
    ward.run_for(1s);
    cure();
    ward.inflict(name, {copies[0]});
    EXPECT_LT(ward.seconds_until_out(copies[0]), 3) << name;
    ward.run_for(1s);
    EXPECT_LT(ward.meter.p99_over(1s), 2 * ward.calm) << name;
  }
}

// One replica has answered every round, and no more can be sealed until the other has.
STORY(Sickness, APrimaryWhoseLinksAreBlockedOneAfterTheOtherIsStillReplaced) {
  Plan plan{.shards = 5, .racks = 5};
  plan.replication.rounds_in_flight = 1;
  plan.replication.ack_after = replication::AckAfter::kMemory;
  Ward ward(plan);
  const Nodes copies = ward.copies(0);
  ward.network.impair({copies[0]}, {copies[2]}, {.packets = kLinkPackets});
  ward.run_for(20ms);
  ward.inflict("blocked-tcp", {copies[0]});
  EXPECT_LT(ward.seconds_until_out(copies[0]), 0.5);
}

// By then the shard has come to think of the delay as usual.
STORY(Sickness, APrimaryWhoseFirstExaminationsWereMissedIsStillReplaced) {
  Ward ward;
  const NodeNumber sick = ward.primary(0);
  const auto deaf = ward.network.impair(ward.all(), ward.all(), {Story::kinds<cluster::Echo>()});
  ward.inflict("delay", {sick});
  ward.run_for(7s);
  ward.network.mend(deaf);
  EXPECT_LT(ward.seconds_until_out(sick), 4);
}

STORY(Sickness, ARestartElsewhereDoesNotEndAnExamination) {
  for (std::uint64_t seed = 1; seed <= 3; ++seed) {
    Ward ward({.seed = seed, .shards = 5, .spares = 1, .racks = 16});
    const NodeNumber spare =
        ward.nodes([&](NodeNumber node) { return !ward.process(node)->agent().map().self().shard; }).at(0);
    const NodeNumber sick = ward.primary(0);
    ward.inflict("delay", {sick});
    ward.run_for(150ms);
    ASSERT_TRUE(ward.in_sync(sick));
    ward.kill(spare);
    ward.start(spare);
    EXPECT_LT(ward.seconds_until_out(sick), 0.5);
  }
}

STORY(Sickness, ACopyThatWasSlowIsNoMeasureForTheOthers) {
  Ward ward;
  const Nodes copies = ward.copies(0);
  const Task cure = ward.inflict("long-delay", {copies[1]});
  ward.run_for(8s);
  cure();
  ward.run_until([&] { return ward.in_sync(copies[1]); }, 5s);
  ward.run_for(1s);
  ward.inflict("delay", {copies[2]});
  EXPECT_LT(ward.seconds_until_out(copies[2]), 0.5);
}

STORY(Sickness, ProbationGrowsWithEachRelapse) {
  Ward ward;
  const NodeNumber sick = ward.candidate(0);
  for (const double probation : {0.5, 1.0, 2.0, 4.0}) {
    const Task cure = ward.inflict("delay", {sick});
    ASSERT_LT(ward.seconds_until_out(sick), 1);
    cure();
    const Instant cured = ward.now();
    ward.run_until([&] { return ward.in_sync(sick); }, 10s);
    EXPECT_NEAR(seconds(ward.now() - cured), probation, 0.1);
  }
}

STORY(Sickness, TwoSickReplicasLeaveTheShardWritable) {
  for (const Ailment& second : ailments()) {
    Ward ward;
    const Nodes copies = ward.copies(0);
    ward.inflict("delay", {copies[1]});
    ward.seconds_until_out(copies[1]);
    second.inflict(ward, {copies[2]});
    EXPECT_FALSE(ward.run_until([&] { return ward.copies(0).size() < 2; }, 8s, 1ms)) << second.name;
    EXPECT_LT(ward.meter.p99_over(2s), 500ms) << second.name;
  }
}

STORY(Sickness, ACopyStaysIfTheOthersShareARack) {
  Ward ward({.shards = 4, .racks = 2});
  const Nodes copies = ward.copies(0);
  const auto alone_in_its_rack = [&](NodeNumber node) {
    const auto beside = [&](NodeNumber other) { return ward.machine(other).rack == ward.machine(node).rack; };
    return std::ranges::count_if(copies, beside) == 1;
  };
  ward.inflict("delay", {*std::ranges::find_if(copies, alone_in_its_rack)});
  ward.run_for(5s);
  EXPECT_EQ(ward.copies(0), copies);
}

// The rack is the primary's or the sound replica's, and it is lost before, during or after the eviction.
STORY(Sickness, ARackLostAroundAnEvictionLosesNothingAndEndsTheProbation) {
  for (const std::size_t rank : {0, 2}) {
    for (const Loss loss : {Loss::kKill, Loss::kPowerCut}) {
      for (const Duration lead : {20ms, 49ms, 51ms, 52ms, 53ms, 54ms, 55ms, 57ms, 60ms, 1000ms}) {
        SCOPED_TRACE(
            fmt::format("rank {}, loss {}, after {} us", rank, static_cast<int>(loss), lead.count()));
        Plan plan{.shards = 5, .racks = 5};
        plan.replication.idle_backlog_bytes = 1000;
        Ward ward(plan);
        const Nodes copies = ward.copies(0);
        ward.inflict("long-delay", {copies[1]});
        ward.run_for(lead);
        ward.lose(ward.rack(ward.machine(copies[rank]).rack), loss);

        EXPECT_LT(ward.outage(ward.record(0).slots), 3);
        ward.run_for(1s);
        EXPECT_THAT(ward.copies(0), Contains(copies[1]));
        EXPECT_EQ(ward.full_copies(), 0);
        ward.discharge();
      }
    }
  }
}

STORY(Sickness, ASlowCopyCatchesUpFromTheNextPrimaryWithNoFullCopy) {
  Plan plan{.shards = 5, .racks = 5};
  plan.replication.idle_backlog_bytes = 1000;
  Ward ward(plan);
  const Nodes copies = ward.copies(0);
  const Task cure = ward.inflict("cap", {copies[1]});
  ward.run_for(3s);
  ward.kill(copies[0]);
  cure();
  EXPECT_LT(ward.outage(ward.record(0).slots), 1);
  EXPECT_EQ(ward.full_copies(), 0);
}

// A replica sends next to nothing, so a machine that can send little passes its probation.
STORY(Sickness, RebalancingDoesNotHandASlowPrimaryBack) {
  Ward ward({.shards = 6, .racks = 3});
  const NodeNumber sick = ward.primary(0);
  const Task cure = ward.inflict("delay", {sick});
  ward.seconds_until_out(sick);
  ward.run_for(1s);
  cure();
  ward.run_for(ward.plan.cluster.timing.rebalance_after + 5s);
  EXPECT_TRUE(ward.in_sync(sick));
  EXPECT_NE(ward.primary(0), sick);
}

STORY(Sickness, ASpareTakesThePlaceOfACopyThatStaysSlow) {
  Ward ward({.shards = 5, .spares = 1, .racks = 16});
  const NodeNumber sick = ward.candidate(0);
  ward.inflict("delay", {sick});
  ward.run_for(ward.plan.cluster.timing.unadmitted_after + 6s);
  EXPECT_THAT(ward.copies(0), ElementsAre(ward.primary(0), Not(sick), Not(sick)));
  EXPECT_FALSE(ward.process(sick)->agent().map().self().shard);
  EXPECT_EQ(ward.events("evict"), 1);
}

STORY(Sickness, ARackThatReturnsIsEvictedOnlyOnce) {
  for (const Loss loss : {Loss::kKill, Loss::kPause, Loss::kPartition}) {
    for (const Duration away : {100ms, 400ms, 1500ms, 7000ms}) {
      for (const std::size_t rank : {0, 1}) {
        SCOPED_TRACE(fmt::format("rank {}, loss {}, for {} us", rank, static_cast<int>(loss), away.count()));
        Ward ward({.shards = 14, .racks = 7});
        const Nodes rack = ward.rack(ward.machine(ward.copies(0)[rank]).rack);
        ward.lose(rack, loss);
        ward.run_for(away);
        const Instant back = ward.now();
        ward.regain(rack, loss);
        ward.run_for(5s);
        EXPECT_LE(ward.events("evict"), rack.size());
        if (away > 1s) {
          EXPECT_LT(ward.meter.percentile(100, back, back + 4s), 100ms);
        }
      }
    }
  }
}

STORY(Probation, EndsBesideALonePrimaryWhoseOwnDiskIsNoFaster) {
  Plan plan{.shards = 3, .replicas = 1, .command_gap = 2ms, .sync_time = 25ms};
  plan.replication.timing = {Timeouts{.evict_after = Timeouts::kShortest}};
  Story story(plan);
  const NodeNumber replica = story.candidate(0);
  story.process(replica)->pause(Process::Part::kData);
  ASSERT_TRUE(story.run_until([&] { return story.copies(0).size() == 1; }, 5s));
  story.process(replica)->resume(Process::Part::kData);
  EXPECT_TRUE(story.run_until([&] { return story.copies(0).size() == 2; }, 10s));
}

}  // namespace
}  // namespace quorate::sim
