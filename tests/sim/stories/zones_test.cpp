// Three zones, with a millisecond between them. Each has racks of the same names.
#include "sim/stories/story.h"

namespace quorate::sim {
namespace {

using testing::Each;
using testing::HasSubstr;

Plan in_zones(unsigned shards, unsigned spares, unsigned zones = 3) {
  Plan plan{.shards = shards, .spares = spares, .racks = 3 * zones, .zones = zones, .keys_per_shard = 1};
  plan.command_gap = 100ms;
  plan.cluster.timing.rebalance_after = 1s;
  return plan;
}

class Region : public Story {
 public:
  explicit Region(const Plan& plan) : Story(plan) {
    for (unsigned number = 0; number < plan.zones; ++number)
      network.impair(zone(number), all_but(zone(number)), {.loss = 0, .least_delay = 1ms}, true);
    run_for(3s);
  }

  unsigned zone_of(NodeNumber node) const { return machine(node).rack % plan.zones; }
  Nodes zone(unsigned number) const {
    return nodes([&](NodeNumber node) { return zone_of(node) == number; });
  }
  template <typename Fact>
  std::vector<std::size_t> by_shard(const Fact& fact) const {
    std::vector<std::size_t> facts;
    for (unsigned shard = 0; shard < plan.shards; ++shard) facts.push_back(fact(shard));
    return facts;
  }
  auto zones_of_primaries() const {
    return by_shard([&](unsigned shard) { return zone_of(primary(shard)); });
  }
  auto zones_with_copies() const {
    return by_shard([&](unsigned shard) {
      std::set<unsigned> zones;
      for (const NodeNumber node : copies(shard)) zones.insert(zone_of(node));
      return zones.size();
    });
  }
  void set_primary_zone(const std::string& name) {
    for (const NodeNumber node : all()) process(node)->set_vitals({.primary_zone = name});
  }
};

STORY(Zones, TheLossOfAnyOneStopsNoShardForLong) {
  for (const unsigned lost : {0, 1, 2}) {
    Region region(in_zones(7, 0));
    EXPECT_THAT(region.zones_with_copies(), Each(3));
    EXPECT_THAT(ask(region, 0, "STATUS").text, HasSubstr(R"("weak_spots":[])"));
    for (const NodeNumber node : region.zone(lost)) lost == 0 ? region.kill(node) : region.cut_power(node);
    EXPECT_LT(region.outage(), 1) << lost;
    region.heal();
  }
}

STORY(Zones, ALostZoneLeavesTheSparesForTheNextLoss) {
  Region region(in_zones(9, 6));
  std::size_t rebuilds = 0;
  region.on_moment = [&](std::string_view moment, NodeNumber) { rebuilds += moment == "rebuilding"; };
  for (const NodeNumber node : region.zone(0)) region.cut_power(node);
  region.run_for(60s);
  EXPECT_EQ(rebuilds + region.events("admit"), 0);

  region.kill(region.primary(4));
  EXPECT_LT(region.outage(), 1);
  region.run_for(5s);
  EXPECT_EQ(region.zones_with_copies()[4], 2);
  region.heal();
  region.run_for(20s);
  EXPECT_THAT(region.zones_with_copies(), Each(3));
}

STORY(Zones, AMachineIsReplacedWithinItsZone) {
  Region region(in_zones(6, 3));
  region.kill(region.candidate(2));
  region.run_for(30s);
  EXPECT_THAT(region.zones_with_copies(), Each(3));
}

STORY(Zones, PrimariesGatherInOneWhoseLossTheVotersOutlive) {
  Region region(in_zones(9, 0));
  const std::size_t before = region.events("take-over");
  const std::size_t outside = 9 - std::ranges::count(region.zones_of_primaries(), 1);
  region.set_primary_zone("Z-1");
  region.run_for(15s);
  EXPECT_THAT(region.zones_of_primaries(), Each(1));
  EXPECT_EQ(region.events("take-over") - before, outside);
  EXPECT_THAT(ask(region, 0, "STATUS").text, HasSubstr(R"("weak_spots":[])"));

  for (const NodeNumber node : region.zone(1)) region.cut_power(node);
  EXPECT_LT(region.outage(), 1);
  region.run_for(5s);
  region.heal();
  region.run_for(15s);
  EXPECT_THAT(region.zones_of_primaries(), Each(1));
}

// Otherwise a ballot would need every single survivor.
STORY(Zones, TheVotersOutliveThePrimariesZoneAndOneMoreNode) {
  for (const unsigned shards : {30, 9, 3}) {
    Region region(in_zones(shards, 0));
    region.set_primary_zone("z0");
    region.run_for(20s);
    ASSERT_THAT(region.zones_of_primaries(), Each(0));
    Nodes lost = region.zone(0);
    const auto& seats = region.process(0)->agent().map().roll().seats;
    const auto elsewhere = [&](const cluster::Seat& seat) {
      return region.zone_of(region.number_of(seat.node)) != 0;
    };
    const NodeNumber slow = region.number_of(std::ranges::find_if(seats, elsewhere)->node);
    region.network.impair({slow}, region.all(),
                          {Story::kinds<cluster::Agenda, cluster::Check, cluster::RelayBatch>()});
    region.lose(lost, Loss::kPause);
    EXPECT_LT(region.outage(), 1) << shards;
  }
}

STORY(Zones, EvenlySpreadVotersOutliveAZoneAndOneMoreNode) {
  for (const unsigned shards : {3, 4, 7}) {
    Region region(in_zones(shards, 0));
    const unsigned lost = region.zone_of(region.primary(0));
    unsigned other = 1;
    while (region.zone_of(region.primary(other)) == lost) ++other;
    region.kill(region.primary(other));
    region.lose(region.zone(lost), Loss::kKill);
    EXPECT_LT(region.outage(region.record(0).slots), 1) << shards;
  }
}

// The heir cannot reach the other replica, and gives way to it.
double outage_with_the_replicas_zones_cut_apart(std::uint64_t seed) {
  Plan plan = in_zones(6, 6);
  plan.seed = seed;
  Region region(plan);
  const Nodes copies = region.copies(0);
  region.network.impair(region.zone(region.zone_of(copies[1])), region.zone(region.zone_of(copies[2])), {});
  region.run_for(3s);
  region.kill(copies[0]);
  return region.outage(region.record(0).slots);
}

STORY(Zones, AShardFailsOverThoughItsReplicasZonesAreCutApart) {
  for (std::uint64_t seed = 1; seed <= 6; ++seed)
    EXPECT_LT(outage_with_the_replicas_zones_cut_apart(seed), 5) << seed;
}

// Few seeds miss those 5 s, and a change of timing changes which. The shard must still return.
STORY(OpenBugs, AShardWhoseReplicasZonesAreCutApartAlwaysFailsOverQuickly) {
  double longest =
      std::max(outage_with_the_replicas_zones_cut_apart(53), outage_with_the_replicas_zones_cut_apart(167));
  for (std::uint64_t seed = 1; seed <= 600 && longest < 5; ++seed)
    longest = outage_with_the_replicas_zones_cut_apart(seed);
  expect_failure(longest < 5, fmt::format("no write for {:.1f} s", longest));
  EXPECT_LT(longest, 20);
}

STORY(Zones, TheVotersOutliveAllSpares) {
  Region region(in_zones(1, 6));
  region.lose(region.all_but(region.copies(0)), Loss::kKill);
  region.run_for(5s);
  region.kill(region.primary(0));
  EXPECT_LT(region.outage(), 1);
}

STORY(Zones, ASlowCopyIsReplacedWithinItsZone) {
  Region region(in_zones(6, 3));
  const NodeNumber slow = region.candidate(0);
  region.set_disk(slow, DiskTrouble::kNone, 500ms);
  ASSERT_TRUE(region.run_until([&] { return region.copies(0).size() == 2; }, 20s));
  ASSERT_TRUE(region.run_until(
      [&] { return region.copies(0).size() == 3 && std::ranges::count(region.copies(0), slow) == 0; }, 60s));
  EXPECT_THAT(region.zones_with_copies(), Each(3));
}

STORY(Zones, PrimariesGatherThoughOneNodeKeepsRestarting) {
  for (const bool spare : {true, false}) {
    Plan plan = in_zones(3, 1);
    plan.cluster.timing.rebalance_after = 10s;
    Region region(plan);
    const NodeNumber restarting =
        region
            .nodes([&](NodeNumber node) {
              return spare ? !region.process(node)->agent().map().nodes().front().shard
                           : node == region.candidate(0);
            })
            .at(0);
    const unsigned wanted = (region.zone_of(restarting) + 1) % 3;
    for (int restart = 0; restart < 6; ++restart) {
      region.kill(restarting);
      region.start(restarting);
      region.run_for(1s);
      region.set_primary_zone(fmt::format("z{}", wanted));
      region.run_for(5s);
    }
    EXPECT_THAT(region.zones_of_primaries(), Each(wanted)) << spare;
  }
}

STORY(Zones, ALoneCopyIsGivenNoSpareOfTheLostZone) {
  for (std::uint64_t seed = 1; seed <= 4; ++seed) {
    Plan plan = in_zones(30, 9);
    plan.seed = seed;
    Region region(plan);
    region.lose(region.zone(0), Loss::kPause);
    for (const NodeNumber node : region.copies(0)) {
      if (region.zone_of(node) == 1) region.kill(node);
    }
    EXPECT_LT(region.outage(), 0.8) << seed;
  }
}

STORY(Zones, HandOversThatAnOperatorAskedForStay) {
  Region region(in_zones(9, 0));
  const auto ask_all_in = [&](unsigned zone) {
    for (const NodeNumber node : region.zone(zone)) ask(region, node, "FAILOVER");
  };
  ask_all_in(0);
  ask_all_in(2);
  region.set_primary_zone("z1");
  region.run_for(60s);
  EXPECT_THAT(region.zones_of_primaries(), Each(2));
}

STORY(Zones, TwoShareEachShardAndStatusNamesBoth) {
  Region region(in_zones(6, 0, 2));
  EXPECT_THAT(region.zones_with_copies(), Each(2));
  const std::string status = ask(region, 0, "STATUS").text;
  EXPECT_THAT(status, HasSubstr(R"("kind":"zone","name":"z0")"));
  EXPECT_THAT(status, HasSubstr(R"("kind":"zone","name":"z1")"));
  EXPECT_THAT(status, testing::Not(HasSubstr("copies that share")));
}

STORY(Zones, AClusterThatIsGivenZonesSpreadsItsCopies) {
  for (const auto& [shards, spares] : {std::pair(6U, 0U), {9, 0}, {30, 0}, {8, 3}, {29, 3}}) {
    Plan plan = in_zones(shards, spares);
    plan.zones = 0;
    plan.command_gap = 1s;
    Story story(plan);
    const auto is_tangled = [&] {
      return ask(story, 0, "STATUS").text.find("share a zone") != std::string::npos;
    };
    for (const NodeNumber node : story.all()) story.kill(node);
    for (const NodeNumber node : story.all()) {
      story.set_zone(node, fmt::format("z{}", story.machine(node).rack % 3));
      story.start(node);
    }
    ASSERT_TRUE(story.run_until(is_tangled, 5s));
    EXPECT_TRUE(story.run_until([&] { return story.now() > story.last_event().first + 10s; }, 200s, 1s));
    EXPECT_FALSE(is_tangled()) << shards;
  }
}

}  // namespace
}  // namespace quorate::sim
