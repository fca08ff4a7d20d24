#include <numeric>

#include "base/random.h"
#include "cluster/healing/copies.h"
#include "cluster/healing/resharding.h"
#include "unit/cluster/fleet.h"

namespace quorate::cluster {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::Pair;

constexpr int kSpare = -1;

// Each node that is told to move, and where to.
template <typename Plan>
std::vector<std::pair<unsigned, int>> assignments(const Fleet& fleet, Plan plan) {
  Census census(fleet.map);
  std::vector<Directive> directives;
  CopyPlanner planner(fleet.map, census, directives);
  plan(planner);
  std::vector<std::pair<unsigned, int>> moves;
  for (const Directive& directive : directives) {
    const auto shard = std::get<Assign>(directive.message).shard;
    moves.emplace_back(number_of(directive.to), shard ? shard->value : kSpare);
  }
  return moves;
}

auto restored(const Fleet& fleet, const std::set<ShardId>& overdue = {}) {
  return assignments(fleet, [&](CopyPlanner& planner) { planner.restore(overdue); });
}

TEST(Placement, KeepsCopiesApartAndPrimariesEven) {
  for (const auto& [shards, racks] : {std::pair(3U, 3U), {4, 3}, {30, 4}, {180, 7}, {500, 7}}) {
    std::vector<NodeEntry> nodes;
    for (unsigned number = 0; number < 3 * shards; ++number) nodes.push_back(entry_of(number, racks));
    std::map<std::string, unsigned> primaries;
    std::set<const NodeEntry*> used;
    for (const Group& group : place_shards(nodes, shards, 3)) {
      EXPECT_EQ(Spread(nodes, 3).clash_within(group), 0) << shards;
      used.insert(group.begin(), group.end());
      ++primaries[group.front()->rack];
    }
    EXPECT_EQ(used.size(), nodes.size());
    for (const auto& [rack, count] : primaries) EXPECT_LE(count, shards / racks + 1) << shards;
  }
}

TEST(Healing, AShortShardWaitsAndThenTakesASpareOnAFreeRack) {
  Fleet fleet(6, 3, {{0, 1, 2}});
  fleet.fail(1);
  EXPECT_THAT(restored(fleet), IsEmpty());
  EXPECT_THAT(restored(fleet, {ShardId(0)}), ElementsAre(Pair(4, 0)));
}

TEST(Healing, AShardBelowMinCopiesBorrowsAtOnce) {
  Fleet fleet(6, 3, {{0, 1, 2}, {4, 5, 3}});
  fleet.fail(1);
  fleet.fail(2);
  EXPECT_THAT(restored(fleet), ElementsAre(Pair(5, 0)));
}

TEST(Healing, ButNotWhileAFormerMemberIsLoading) {
  Fleet fleet(6, 3, {{0, 1, 2}, {4, 5, 3}});
  fleet.fail(1);
  fleet.edit(2, [](NodeEntry& entry) {
    entry.copy = CopyId(1);
    entry.activity = NodeEntry::Activity::kLoading;
  });
  EXPECT_THAT(restored(fleet), IsEmpty());
}

TEST(Healing, UnlessItHasMuchToLoad) {
  Fleet fleet(6, 3, {{0, 1, 2}, {4, 5, 3}});
  fleet.fail(1);
  fleet.edit(0, [](NodeEntry& entry) { entry.vitals.data_bytes = 4ULL << 30; });
  fleet.edit(2, [](NodeEntry& entry) {
    entry.copy = CopyId(1);
    entry.activity = NodeEntry::Activity::kLoading;
  });
  EXPECT_THAT(restored(fleet), ElementsAre(Pair(testing::AnyOf(3, 5), 0)));
}

TEST(Healing, TwoCopiesThatRestartTogetherAreNotReplacedAtOnce) {
  Fleet fleet(6, 3, {{0, 1, 2}, {4, 5, 3}});
  for (const unsigned number : {1, 2})
    fleet.edit(number, [](NodeEntry& entry) { entry.leaving = entry.draining = true; });
  EXPECT_THAT(restored(fleet), IsEmpty());
  EXPECT_EQ(restored(fleet, {ShardId(0)}).size(), 1);
}

TEST(Healing, OfTwoJoinersOnlyOneThatHasNotBegunIsSentAway) {
  using enum NodeEntry::Activity;
  for (const unsigned returned : {2, 3}) {
    for (const NodeEntry::Activity activity : {kLoading, kRunning, kWaiting}) {
      Fleet fleet(4, 4, {{0, 1}});
      for (const unsigned number : {2, 3}) {
        fleet.edit(number, [&](NodeEntry& entry) {
          entry.shard = ShardId(0);
          entry.activity = number == returned ? activity : kRebuilding;
        });
      }
      EXPECT_EQ(restored(fleet), std::vector(activity == kWaiting ? 1 : 0, std::pair(returned, kSpare)));
    }
  }
}

TEST(Healing, TheSurvivorsOfADeadShardStayWhereTheyAre) {
  Fleet fleet(6, 3, {{0, 1, 2}, {4, 5, 3}});
  for (const unsigned number : {0, 1, 2})
    fleet.edit(number, [](NodeEntry& entry) { entry.copy = CopyId(1); });
  fleet.fail(5);
  fleet.fail(3);
  EXPECT_THAT(restored(fleet, {ShardId(1)}), IsEmpty());
}

TEST(Healing, TheSurplusCopyIsOneThatSharesARack) {
  EXPECT_THAT(restored(Fleet(6, 3, {{0, 1, 3, 2}})), ElementsAre(Pair(3, kSpare)));
}

TEST(Healing, CopiesOnOneRackAreSwappedApart) {
  const Fleet fleet(8, 4, {{0, 4, 1}, {2, 3, 5}});
  Fleet full = fleet;
  full.fail(6);
  full.fail(7);
  const auto untangle = [](CopyPlanner& planner) { planner.untangle(); };
  EXPECT_THAT(assignments(fleet, untangle), ElementsAre(Pair(6, 0)));
  EXPECT_THAT(assignments(full, untangle), ElementsAre(Pair(4, 1)));
}

std::size_t slots_moved(const Map& map, const std::vector<Goal::Share>& shares) {
  std::size_t moved = 0;
  for (const Transfer& transfer : transfers_to(map, shares)) moved += transfer.slots.size();
  return moved;
}

// Lets each node go from its old record and into its new one, at a random pace. Returns whether any has to.
bool follow_assignments(Fleet& fleet, Random& random) {
  bool busy = false;
  for (const NodeEntry& node : fleet.map.nodes()) {
    const Record* present = fleet.map.recorded(node.id);
    if (present ? !node.reassigned : !node.shard) continue;
    busy = true;
    if (random.chance(0.5) || (present && present->in_sync.size() < fleet.map.copies())) continue;
    Record record = present ? *present : fleet.record(node.shard->value);
    if (!present) record.in_sync.push_back(node.member());
    if (present) std::erase(record.in_sync, *present->find(node.id));
    fleet.choose(record);
    fleet.edit(number_of(node.id), [](NodeEntry& entry) { entry.reassigned = false; });
  }
  return busy;
}

// One pass of a calm rebalancer, with every wait over. Returns whether it moved a node.
bool heal(Fleet& fleet) {
  std::set<ShardId> all;
  for (const Record& record : fleet.map.records()) all.insert(record.shard());
  auto moves = restored(fleet, all);
  if (moves.empty()) moves = assignments(fleet, [](CopyPlanner& planner) { planner.untangle(); });
  for (const auto& [number, shard] : moves) {
    const Record* present = fleet.map.recorded(id_of(number));
    fleet.edit(number, [&, shard = shard](NodeEntry& entry) {
      entry.shard = shard == kSpare ? std::nullopt : std::optional(ShardId(shard));
      entry.reassigned = present && entry.shard != present->shard();
    });
  }
  return !moves.empty();
}

TEST(Healing, ComesToRestFromAnyLayout) {
  for (std::uint64_t seed = 1; seed <= 20000; ++seed) {
    Random random(seed);
    const unsigned copies = 2 + random.below(3);
    std::vector<std::vector<unsigned>> shards(2 + random.below(random.chance(0.1) ? 30 : 6));
    std::vector<unsigned> nodes(shards.size() * copies + random.below(3));
    std::iota(nodes.begin(), nodes.end(), 0);
    std::ranges::shuffle(nodes, random);
    for (std::size_t i = 0; i < shards.size() * copies; ++i) shards[i / copies].push_back(nodes[i]);
    const unsigned racks = 2 + random.below(6);
    const unsigned hosts = racks * (1 + random.below(3));
    Fleet fleet(nodes.size(), racks, shards, copies - 1);
    for (const unsigned node : nodes)
      fleet.edit(node, [&](NodeEntry& entry) { entry.host = std::to_string(node % hosts); });
    for (std::uint16_t shard = random.below(3); shard-- > 0;) {
      Record record = fleet.record(shard);
      fleet.edit(number_of(record.in_sync.back().node), [](NodeEntry& entry) { entry.shard.reset(); });
      fleet.fail(number_of(record.in_sync.back().node));
      record.in_sync.pop_back();
      fleet.choose(record);
    }
    int passes = 0;
    for (bool busy = true; busy && ++passes < 1000;) {
      busy = heal(fleet);
      busy |= follow_assignments(fleet, random);
    }
    EXPECT_LT(passes, 1000) << "seed " << seed;
  }
}

TEST(Resharding, SharesAreEvenAndCoverEverySlotOnce) {
  const Fleet fleet(3, 3, {{0}, {1}, {2}}, 0);
  for (const std::size_t shards : {1, 2, 3, 4, 6, 7, 180, 1000}) {
    const auto shares = share_out(fleet.map, shards, std::vector<double>(kSlotCount, 1));
    ASSERT_EQ(shares.size(), shards);
    SlotSet all;
    for (const Goal::Share& share : shares) {
      EXPECT_NEAR(share.slots.size(), static_cast<double>(kSlotCount) / shards, 0.999) << shards;
      EXPECT_TRUE((all & share.slots).empty());
      all = all | share.slots;
    }
    EXPECT_EQ(all, SlotSet::all());
    const double least =
        1 - static_cast<double>(std::min<std::size_t>(shards, 3)) / std::max<std::size_t>(shards, 3);
    EXPECT_NEAR(slots_moved(fleet.map, shares), least * kSlotCount, shards == 3 ? 0 : 3) << shards;
  }
}

TEST(Resharding, OversizedSlotsGetAShardEachAndTheOthersShareTheRest) {
  const Fleet fleet(2, 2, {{0}, {1}}, 0);
  std::vector<double> weights(kSlotCount, 1);
  weights[9000] = 1e6;
  weights[9500] = 1e4;
  const auto shares = share_out(fleet.map, 5, weights);
  EXPECT_EQ(shares[1].slots, SlotSet(9000, 9000));
  EXPECT_EQ(shares[4].slots, SlotSet(9500, 9500));
  for (const std::size_t other : {0, 2, 3}) EXPECT_NEAR(shares[other].slots.size(), kSlotCount / 3.0, 2);
}

TEST(Resharding, SharesFollowTheWeights) {
  const Fleet fleet(2, 2, {{0}, {1}}, 0);
  std::vector<double> weights(kSlotCount);
  std::iota(weights.begin(), weights.end(), 1);
  weights[9000] = 1e7;
  const double fair = std::reduce(weights.begin(), weights.end()) / 4;
  for (const Goal::Share& share : share_out(fleet.map, 4, weights)) {
    double weight = 0;
    share.slots.for_each([&](Slot slot) { weight += weights[slot]; });
    EXPECT_NEAR(weight / fair, 1, 0.02);
  }
}

}  // namespace
}  // namespace quorate::cluster
