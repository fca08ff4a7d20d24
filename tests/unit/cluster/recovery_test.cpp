#include "cluster/admin/revival_plan.h"
#include "cluster/admin/slot_owners.h"
#include "cluster/state/changes.h"
#include "fleet.h"

namespace quorate::cluster {
namespace {

using State = replication::Holding::State;
using testing::HasSubstr;

const SlotSet kRange(8192, 8703);  // The first of shard 1, if there are two.

// Two shards of two, and two spares.
class Disaster : public testing::Test {
 protected:
  void answer(unsigned node, State state = State::kAtRest, std::optional<ShardId> shard = {}) {
    holdings_[id_of(node)] = {state, shard};
  }
  void survive(unsigned node, std::uint16_t shard, const SlotSet& keys = {}, std::uint64_t offset = 100) {
    const Position position{fleet_.record(shard).tenure, {offset}};
    holdings_[id_of(node)] = {State::kAtRest, ShardId(shard), position, keys};
    fleet_.edit(node, [&](NodeEntry& entry) {
      entry.copy = CopyId(node + 1);
      entry.idle_data = IdleData{ShardId(shard), position};
    });
  }
  void fail(std::initializer_list<unsigned> nodes) {
    for (const unsigned node : nodes) fleet_.fail(node);
  }
  void move_range(bool dropped) {
    Record source = fleet_.record(1), target = fleet_.record(0);
    source.outgoing = Move{MoveId(1), kRange, ShardId(0), fleet_.next_epoch(1), dropped};
    if (dropped) source.slots = source.slots - kRange;
    target.incoming = Move{MoveId(1), kRange, ShardId(1), fleet_.next_epoch(1)};
    fleet_.choose(source);
    fleet_.choose(target);
  }
  RevivalPlan plan() { return planner_.plan({.named = {ShardId(0)}}).at(0); }
  std::optional<Change> revive_on(unsigned node) {
    return revive(fleet_.map, fleet_.record(0), fleet_.node(node), fleet_.next_epoch(0));
  }
  std::map<ShardId, Record> settled() {
    std::map<ShardId, Record> records;
    for (const Record& record : fleet_.map.records()) keep_latest(records, record);
    settle_slots(records, fleet_.map, holdings_, 1000);
    const SlotSet &first = records[ShardId(0)].slots, &second = records[ShardId(1)].slots;
    EXPECT_EQ(first | second, SlotSet::all());
    EXPECT_EQ(first & second, SlotSet());
    return records;
  }
  Record settled_target() { return settled()[ShardId(0)]; }

  Fleet fleet_{6, 3, {{0, 1}, {2, 3}}, 1};
  Holdings holdings_;
  RevivalPlanner planner_{fleet_.map, holdings_};
};

TEST_F(Disaster, ANodeWhoseDataIsNotKnownIsNeverTakenForEmpty) {
  fail({0, 1});
  answer(4);
  for (const State state : {State::kUnread, State::kShelved, State::kChanging}) {
    answer(5, state, ShardId(0));
    EXPECT_EQ(plan().choice, nullptr);
    EXPECT_THAT(plan().left_alone, HasSubstr(fleet_.node(5).name()));
  }
  answer(5, State::kUnread);
  EXPECT_EQ(plan().choice, nullptr);
  answer(5, State::kUnread, ShardId(1));
  EXPECT_EQ(plan().choice, &fleet_.node(4));
}

TEST_F(Disaster, AnOlderSurvivorDoesNotPassOneThatCannotLead) {
  survive(0, 0, {}, 100);
  survive(1, 0, {}, 200);
  fleet_.edit(1, [](NodeEntry& entry) { entry.disk_failing = true; });
  EXPECT_EQ(plan().choice, nullptr);
  survive(0, 0, {}, 200);
  EXPECT_EQ(plan().choice, &fleet_.node(0));
}

TEST_F(Disaster, TheLastDataOfAnotherShardIsNotGivenUp) {
  fail({0, 1, 2, 3});
  survive(4, 1);
  fleet_.edit(4, [](NodeEntry& entry) { entry.shard = ShardId(0); });
  EXPECT_EQ(plan().choice, nullptr);
  answer(5);
  EXPECT_EQ(plan().choice, &fleet_.node(5));
}

TEST_F(Disaster, ARangeThatItsSourceGaveUpIsAtStakeToo) {
  move_range(true);
  fail({0, 1});
  answer(4);
  const SlotSet all = fleet_.record(0).slots | kRange;
  EXPECT_EQ(planner_.describe(plan())["slots"], json_of(all));
  EXPECT_EQ(revive_on(4)->record.revivals.back().slots, all);
}

TEST_F(Disaster, AnEmptyNodeWaitsUntilTheSourceHasKeptOrGivenUpItsRange) {
  move_range(false);
  fail({0, 1});
  answer(4);
  EXPECT_THAT(plan().left_alone, HasSubstr(kRange.text()));
  EXPECT_FALSE(revive_on(4));
}

TEST_F(Disaster, NoNumberOfRecoveriesHidesOneThatOverruledACopy) {
  fail({0, 1});
  const auto recover_on = [&](unsigned node) { fleet_.choose(revive_on(node)->record); };
  survive(4, 0);
  recover_on(4);
  const Position away{fleet_.record(0).tenure, {200}};
  fail({4});
  recover_on(5);
  for (unsigned round = 0; round < 2 * kMaxRevivals; ++round) {
    survive(5, 0);
    fleet_.edit(5, [&](NodeEntry& entry) { entry.copy = CopyId(100 + round); });
    recover_on(5);
    EXPECT_TRUE(std::ranges::any_of(fleet_.record(0).revivals,
                                    [&](const replication::Revival& each) { return each.overrules(away); }));
  }
}

TEST_F(Disaster, OfTwoRecordsThatNameARangeTheLaterHasIt) {
  Record target = fleet_.record(0);
  target.slots = target.slots | kRange;
  fleet_.choose(target);
  EXPECT_EQ(settled_target().slots, target.slots);
}

TEST_F(Disaster, ARangeThatNoRecordNamesGoesToItsKeys) {
  Record target = fleet_.record(0);
  target.slots = target.slots - SlotSet(0, 9);
  fleet_.choose(target);
  survive(2, 1, SlotSet(5, 5));
  EXPECT_TRUE(settled()[ShardId(1)].slots.contains(5));
}

TEST_F(Disaster, ARangeThatItsSourceHasPurgedGoesToTheTarget) {
  move_range(false);
  survive(0, 0, SlotSet(8200, 8200));
  survive(2, 1, SlotSet(9000, 9000));
  holdings_[id_of(2)].given_up = kRange;
  EXPECT_EQ(settled_target().slots, fleet_.record(0).slots | kRange);
  EXPECT_TRUE(settled_target().revivals.empty());
}

TEST_F(Disaster, ARangeWhoseKeysClientsHaveDeletedStays) {
  move_range(false);
  survive(0, 0, SlotSet(8200, 8200));
  survive(2, 1, SlotSet(9000, 9000));
  EXPECT_EQ(settled_target().slots, fleet_.record(0).slots);
}

TEST_F(Disaster, ARangeThatBothHaveStaysAndTheTargetSetsItsKeysAside) {
  move_range(false);
  survive(0, 0, SlotSet(8200, 8201));
  survive(2, 1, SlotSet(8200, 8200));
  const Record target = settled_target();
  EXPECT_EQ(target.slots, fleet_.record(0).slots);
  EXPECT_EQ(target.revivals.at(0).slots, SlotSet(8200, 8201));
  EXPECT_TRUE(target.revivals.at(0).overrules(holdings_[id_of(0)].position));
}

TEST_F(Disaster, ASourceThatStillHasARangeDoesNotGiveItToALostTarget) {
  move_range(true);
  survive(2, 1, SlotSet(8200, 8200));
  EXPECT_EQ(settled_target().slots, fleet_.record(0).slots);
  survive(0, 0, SlotSet(8200, 8200));
  EXPECT_EQ(settled_target().slots, fleet_.record(0).slots | kRange);
}

}  // namespace
}  // namespace quorate::cluster
