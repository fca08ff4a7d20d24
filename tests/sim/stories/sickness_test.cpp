// Machines that work, but badly.
#include <nlohmann/json.hpp>

#include "sim/faults/ailments.h"
#include "sim/latency.h"
#include "sim/stories/story.h"

namespace quorate::sim {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::Not;

// Shard 0 is under steady load, and its latency in good health is known.
struct Ward : Story {
  explicit Ward(const Plan& plan = {.shards = 5, .racks = 5}) : Story(plan) {}

  Task inflict(std::string_view name, const Nodes& nodes) { return ailment(name).inflict(*this, nodes); }
  bool in_sync(NodeNumber node) const { return std::ranges::count(copies(0), node) > 0; }
  double seconds_until_out(NodeNumber node) {
    const Instant since = now();
    run_until([&] { return !in_sync(node); }, 10s, 1ms);
    return seconds(now() - since);
  }
  std::string diagnosis(NodeNumber witness) {
    const nlohmann::json status = nlohmann::json::parse(ask(*this, witness, "STATUS", "").text);
    for (const nlohmann::json& problem : status.at("problems")) {
      if (problem.at("kind") == "slow") return problem.at("text");
    }
    return "";
  }
  std::uint64_t full_copies() const {
    std::uint64_t count = 0;
    for (const NodeNumber node : all()) {
      if (process(node) != nullptr) count += process(node)->data().replica().stats().counters.rebuilds;
    }
    return count;
  }

  void discharge() {
    meter.stop();
    heal();
  }

  LatencyMeter meter{*this, key_of(0)};
  const Duration calm = meter.p99_over(4s);
};

// Returns the seconds until the copy of that rank was out.
double route_around(const Ailment& sickness, std::size_t rank, std::uint64_t seed) {
  SCOPED_TRACE(fmt::format("{}, seed {}", sickness.name, seed));
  Ward ward({.seed = seed, .shards = 5, .racks = 5});
  const NodeNumber sick = ward.copies(0)[rank];
  const Task cure = sickness.inflict(ward, {sick});
  const double took = ward.seconds_until_out(sick);
  // After one short silence it gets a second chance, which it may pass by luck.
  ward.run_for(1s);
  const unsigned admissions = ward.events("admit");
  EXPECT_LT(ward.meter.p99_over(3s), 2 * ward.calm);
  EXPECT_EQ(ward.events("admit"), admissions);
  if (ward.events("fail") == 0) {
    EXPECT_THAT(ward.diagnosis(ward.primary(0)),
                HasSubstr(fmt::format("host h{},", ward.machine(sick).host)));
  }

  cure();
  EXPECT_TRUE(ward.run_until([&] { return ward.in_sync(sick); }, 5s));
  EXPECT_EQ(ward.diagnosis(ward.primary(0)), "");
  ward.discharge();
  return took;
}

// Which packets are lost is chance, so the tight limit is for the median of some runs.
void expect_routing_around(const Ailment& sickness, std::size_t rank, double usually_within) {
  std::array<double, 5> took{};
  for (std::size_t run = 0; run < took.size(); ++run) took[run] = route_around(sickness, rank, run + 1);
  std::ranges::sort(took);
  fmt::print("{:12} out after {:.3f} s, and {:.3f} s at worst\n", sickness.name, took[2], took.back());
  EXPECT_LT(took[2], usually_within) << sickness.name;
  EXPECT_LT(took.back(), rank == 0 ? 2.5 : 0.5) << sickness.name;
}

STORY(Sickness, ASickReplicaIsRoutedAroundAndComesBack) {
  for (const Ailment& sickness : ailments()) expect_routing_around(sickness, 1, 0.35);
}

// A hand-over takes three trips over the slow link, and one that cannot drain is given up after a second.
STORY(Sickness, ASickPrimaryIsReplacedAndComesBack) {
  for (const Ailment& sickness : ailments()) {
    const std::string_view name = sickness.name;
    expect_routing_around(sickness, 0,
                          name == "cap"                            ? 1.6
                          : name == "long-delay" || name == "loss" ? 0.7
                                                                   : 0.5);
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

STORY(Sickness, TroubleEverywhereCostsNoCopy) {
  const std::vector<std::function<void(Ward&)>> troubles{
      [](Ward& ward) { ward.network.impair(ward.all(), ward.all(), {.loss = 0.01}); },
      [](Ward& ward) {
        ward.network.impair(ward.all(), ward.all(), {.loss = 0, .delay = 10ms, .least_delay = 20ms});
      },
      [](Ward& ward) { ward.inflict("slow-disk", ward.all()); },
      [](Ward& ward) {
        for (const NodeNumber node : ward.all()) ward.process(node)->set_lag(30ms);
      }};
  for (std::size_t i = 0; i < troubles.size(); ++i) {
    Ward ward;
    troubles[i](ward);
    ward.run_for(20s);
    EXPECT_EQ(ward.events("evict") + ward.events("take-over"), 0) << i;
  }
}

// As at a real peak: round trips take several milliseconds, and now and then a machine's queues swell.
void swell_now_and_then(Story& story) {
  Stage& stage = story.stage;
  const Duration by = stage.any_scale(3ms, 40ms);
  const Nodes host{stage.pick(story.all())};
  const auto id =
      story.network.impair(host, story.all(), {.loss = 0, .delay = by / 2, .least_delay = by / 2}, true);
  stage.after(stage.any_scale(50ms, 800ms), [&story, id] { story.network.mend(id); });
  stage.after(stage.random.between(0ms, 100ms), [&story] { swell_now_and_then(story); });
}

STORY(Sickness, BusyMachinesAreLeftAloneButASickOneAmongThemIsNot) {
  for (const std::size_t rank : {0, 1}) {
    Plan plan{.seed = rank + 1, .shards = 5, .racks = 5, .latency = 3ms};
    Ward ward(plan);
    swell_now_and_then(ward);
    ward.run_for(60s);
    EXPECT_LE(ward.events("evict"), 1);

    const NodeNumber sick = ward.copies(0)[rank];
    ward.inflict("long-delay", {sick});
    EXPECT_LT(ward.seconds_until_out(sick), 1.6);
  }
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
