// A busy or noisy cluster is not mistaken for a sick machine, and does not hide one.
#include "sim/faults/noise.h"
#include "sim/stories/ward.h"

namespace quorate::sim {
namespace {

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

// Before Linux 6.15. The simulator's TCP recovers only by its timer, so each link is silent most of the time.
STORY(Sickness, SlightLossEverywhereSeldomCostsACopyThoughEachLossTakes200Milliseconds) {
  constexpr unsigned kRuns = 10;
  unsigned evictions = 0;
  for (unsigned seed = 1; seed <= kRuns; ++seed) {
    Ward ward({.seed = seed, .shards = 5, .racks = 5, .first_retransmit = 200ms});
    ward.network.impair(ward.all(), ward.all(), {.loss = 0.01});
    ward.run_for(10s);
    evictions += ward.events("evict");
  }
  EXPECT_LE(evictions, kRuns);
}

// Until then shards compare noise with the calm before it, and some of it passes for sickness.
constexpr Duration kOnset = 6s;

STORY(Sickness, TheOnsetOfNoiseCostsFewCopies) {
  constexpr unsigned kRuns = 10;
  unsigned evictions = 0;
  for (unsigned seed = 1; seed <= kRuns; ++seed) {
    Ward ward({.seed = seed, .shards = 5, .racks = 5, .latency = 3ms});
    swell_now_and_then(ward, ward.stage.random);
    ward.run_for(kOnset);
    EXPECT_LE(ward.events("evict"), 2) << seed;
    evictions += ward.events("evict");
  }
  EXPECT_LE(evictions, kRuns / 2);
}

STORY(Sickness, BusyMachinesAreLeftAloneButASickOneAmongThemIsNot) {
  for (const std::size_t rank : {0, 1}) {
    Plan plan{.seed = rank + 1, .shards = 5, .racks = 5, .latency = 3ms};
    Ward ward(plan);
    swell_now_and_then(ward, ward.stage.random);
    ward.run_for(kOnset);
    const unsigned evictions = ward.events("evict");
    ward.run_for(54s);
    EXPECT_LE(ward.events("evict"), 1);
    EXPECT_EQ(ward.events("evict"), evictions);

    const NodeNumber sick = ward.copies(0)[rank];
    ward.inflict("long-delay", {sick});
    EXPECT_LT(ward.seconds_until_out(sick), 1.6);
  }
}

const Plan kPeak{.shards = 5, .racks = 5, .latency = 5ms};

STORY(Sickness, ThePeaksNoiseCostsNoCopyEvenWithSlightLossEverywhere) {
  for (const double loss : {0.0, 0.01}) {
    Ward ward(kPeak);
    ward.network.impair(ward.all(), ward.all(), {.loss = loss}, true);
    lag_now_and_then(ward, ward.stage.random);
    ward.run_for(kOnset);
    const unsigned evictions = ward.events("evict");
    ward.run_for(60s);
    EXPECT_EQ(ward.events("evict"), evictions) << loss;
  }
}

STORY(Sickness, ALossyMachineIsFoundAmidThePeaksNoise) {
  for (const double loss : {0.05, 0.1, 0.2}) {
    for (const std::size_t rank : {0, 1}) {
      Ward ward(kPeak);
      lag_now_and_then(ward, ward.stage.random);
      ward.run_for(10s);
      const NodeNumber sick = ward.copies(0)[rank];
      const auto harm = ward.network.impair({sick}, ward.all_but({sick}), {.loss = loss});
      EXPECT_LT(ward.seconds_until_out(sick), 5) << loss << " at rank " << rank;
      ward.run_for(5s);
      EXPECT_FALSE(ward.in_sync(sick)) << loss << " at rank " << rank;
      ward.network.mend(harm);
      EXPECT_TRUE(ward.run_until([&] { return ward.in_sync(sick); }, 20s));
    }
  }
}

STORY(Sickness, AMachineThatStuttersOrHasASlowDiskIsFoundAmidThePeaksNoise) {
  for (const char* name : {"stutter", "slow-disk"}) {
    for (const std::size_t rank : {0, 1}) {
      SCOPED_TRACE(fmt::format("{} at rank {}", name, rank));
      Ward ward(kPeak);
      lag_now_and_then(ward, ward.stage.random);
      ward.run_for(10s);
      const NodeNumber sick = ward.copies(0)[rank];
      const Task cure = ward.inflict(name, {sick});
      EXPECT_LT(ward.seconds_until_out(sick), 10);
      EXPECT_FALSE(ward.run_until([&] { return ward.in_sync(sick); }, 5s));
      EXPECT_THAT(ward.diagnosis(ward.primary(0)),
                  testing::HasSubstr(fmt::format("host h{},", ward.machine(sick).host)));
      cure();
      EXPECT_TRUE(ward.run_until([&] { return ward.in_sync(sick); }, 5s));
    }
  }
}

STORY(OpenBugs, AStutteringMachineLeavesWithinTwoSecondsAmidThePeaksNoise) {
  double longest = 0;
  for (unsigned seed = 1; seed <= 20 && longest < 2; ++seed) {
    Ward ward({.seed = seed, .shards = 5, .racks = 5, .latency = 5ms});
    lag_now_and_then(ward, ward.stage.random);
    ward.run_for(10s);
    const NodeNumber sick = ward.candidate(0);
    ward.inflict("stutter", {sick});
    longest = std::max(longest, ward.seconds_until_out(sick));
  }
  expect_failure(longest < 2, fmt::format("it left after {:.1f} s", longest));
}

STORY(OpenBugs, AHostThatIsSlowInSpellsIsNotAdmittedAgainAndAgain) {
  Ward ward;
  const NodeNumber slow = ward.candidate(0);
  for (int spell = 0; spell < 20; ++spell) {
    const auto harm =
        ward.network.impair({slow}, ward.all_but({slow}), {.loss = 0, .least_delay = 30ms}, true);
    ward.run_for(2s);
    ward.network.mend(harm);
    ward.run_for(4s);
  }
  expect_failure(ward.events("evict") <= 2, fmt::format("it was dropped {} times", ward.events("evict")));
}

STORY(OpenBugs, APrimaryThatLosesPacketsDropsNoHealthyReplica) {
  bool dropped = false;
  for (unsigned seed = 1; seed <= 100 && !dropped; ++seed) {
    Ward ward({.seed = seed, .shards = 5, .racks = 5, .latency = 5ms});
    lag_now_and_then(ward, ward.stage.random);
    ward.run_for(10s);
    const cluster::Record before = ward.record(0);
    const NodeNumber sick = ward.primary(0);
    ward.inflict("mtu-hole", {sick});
    ward.seconds_until_out(sick);
    for (const cluster::Member& member : before.in_sync)
      dropped |= member != before.primary() && ward.records.ever_dropped(before, member.copy);
  }
  expect_failure(!dropped, "every replica stays");
}

// On its own evidence a shard needs 3.2 s for a delay that stands out so little.
STORY(Sickness, AHostThatOneShardHasFoundSlowLeavesAnotherSooner) {
  Ward ward({.shards = 5, .racks = 5, .nodes_per_host = 3, .latency = 5ms});
  ward.run_for(5s);
  const NodeNumber second = ward.candidate(0);
  const NodeNumber first = ward.nodes([&](NodeNumber node) {
                                 return node != second &&
                                        ward.machine(node).host == ward.machine(second).host &&
                                        !ward.process(node)->data().replica().leading();
                               })
                               .at(0);
  ward.set_disk(first, DiskTrouble::kNone, 300ms);
  ASSERT_TRUE(ward.run_until([&] { return ward.events("evict") == 1; }, 5s));
  ward.run_for(1s);
  EXPECT_TRUE(ward.in_sync(second));
  ward.network.impair({second}, ward.all_but({second}), {.loss = 0, .least_delay = 25ms}, true);
  EXPECT_LT(ward.seconds_until_out(second), 1.2);
}

// Every answer is prompt again, but the shard's bar stays above 150 ms for some seconds.
void stall_everything_now_and_then(Ward& ward) {
  for (int stalls = 0; stalls < 12; ++stalls) {
    ward.lose(ward.all(), Loss::kPause);
    ward.run_for(60ms);
    ward.regain(ward.all(), Loss::kPause);
    ward.run_for(600ms);
  }
}

STORY(Sickness, StallsThatHavePassedHideNoSickMachine) {
  const std::vector<std::tuple<const char*, std::size_t, double>> cases{
      {"stutter", 1, 0.5}, {"stutter", 0, 1},   {"delay", 1, 1},        {"delay", 0, 1.5},
      {"slow-disk", 1, 1}, {"slow-disk", 0, 1}, {"blocked-tcp", 0, 1.2}};
  for (const auto& [name, rank, within] : cases) {
    Ward ward;
    stall_everything_now_and_then(ward);
    const NodeNumber sick = ward.copies(0)[rank];
    ward.inflict(name, {sick});
    EXPECT_LT(ward.seconds_until_out(sick), within) << name << " at rank " << rank;
  }
}

}  // namespace
}  // namespace quorate::sim
