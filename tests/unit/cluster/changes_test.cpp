#include "cluster/state/changes.h"

#include "cluster/routing_writer.h"
#include "unit/cluster/fleet.h"

namespace quorate::cluster {
namespace {

using replication::LogProof;
using replication::PauseId;
using testing::ElementsAre;

class Changes : public testing::Test, public Fleet {
 protected:
  Changes() : Fleet(7, 3, {{0, 1, 2}, {4, 5, 3}}) {}

  std::optional<Change> stand(unsigned number) {
    return take_over(map, record(0), node(number), next_epoch(0));
  }

  void restart(unsigned number, LogProof log_proof, std::uint64_t offset) {
    edit(number, [&](NodeEntry& entry) {
      log_proof.copy = std::exchange(entry.copy, CopyId(9000 + number));
      entry.idle_data = IdleData{ShardId(0), {record(0).tenure, {offset}}, {log_proof}};
    });
  }

  // Whether the shard's primary had anything to choose.
  bool step(std::uint16_t shard, const WantedChanges& wanted_changes = {}) {
    const auto change = change_as_primary(map, record(shard), wanted_changes, next_epoch(shard));
    if (change) choose(change->record);
    return change.has_value();
  }

  unsigned routed_to(Slot slot) const { return make_routing(map)->owner(slot)->id.value; }

  const WantedChanges kBegin{.begin_move = Move{MoveId(7), {0, 99}, ShardId(1)}};
};

TEST_F(Changes, ReplicasThatAreLostWithTheirRacksNeverAllGo) {
  WantedChanges wanted;
  for (const unsigned number : {1, 2})
    wanted.evict.push_back({node(number).copy, "it is silent", replication::Symptom::kNoAnswers, true});
  EXPECT_TRUE(step(0, wanted));
  EXPECT_FALSE(step(0, wanted));
  EXPECT_THAT(numbers_in(record(0)), ElementsAre(0, 2));
}

TEST_F(Changes, OnlyAnInSyncCopyTakesOverAndOnlyFromAPrimaryThatIsGone) {
  EXPECT_FALSE(stand(1));
  fail(0);
  fail(2);
  EXPECT_FALSE(stand(6));
  EXPECT_THAT(numbers_in(stand(1)->record), ElementsAre(1));
  EXPECT_EQ(stand(1)->record.tenure.value, next_epoch(0).value);
}

TEST_F(Changes, ARestartedNodeNeedsACompleteLog) {
  restart(0, {}, 50);
  restart(1, {.complete = true}, 40);
  EXPECT_FALSE(stand(0));
  EXPECT_THAT(numbers_in(stand(1)->record), ElementsAre(1, 2));
}

TEST_F(Changes, OrTheLaterOfTwoSyncedLogs) {
  restart(0, {.synced = true}, 50);
  restart(2, {}, 10);
  EXPECT_FALSE(stand(0));
  restart(1, {.synced = true}, 60);
  EXPECT_FALSE(stand(0));
  EXPECT_TRUE(stand(1));
}

TEST_F(Changes, ButOldNewsAccountsForNoCopy) {
  restart(0, {.synced = true}, 50);
  restart(1, {.synced = true}, 60);
  NodeEntry third = node(2);
  map.merge(map.tombstone_for(third));
  EXPECT_FALSE(stand(1));

  third.version = third.version.next_incarnation();
  third.run = RunId(1);
  third.copy = CopyId(1);
  map.merge(third);
  EXPECT_FALSE(stand(1));
  map.note_heard(third.id, third.run);
  EXPECT_TRUE(stand(1));
}

TEST_F(Changes, OrTheMarkThatItsLoneRecordNames) {
  Record lone = record(0);
  lone.in_sync.resize(1);
  lone.alone = PauseId(2);
  choose(lone);
  restart(0, {.alone = {PauseId(1)}}, 50);
  EXPECT_FALSE(stand(0));
  edit(0, [](NodeEntry& entry) { entry.idle_data->log_proofs[0].alone = {PauseId(2), PauseId(3)}; });
  EXPECT_TRUE(stand(0));
}

// The lone primary has taken writes that its former mate lacks.
TEST_F(Changes, ALaterLogVouchesForNoEarlierOneAfterARecovery) {
  Roll recovered = map.roll();
  ++recovered.number;
  recovered.recovered = true;
  map.merge(recovered);
  Record alone = record(0);
  alone.in_sync.resize(1);
  choose(alone);
  restart(2, {.synced = true}, 10);
  restart(1, {.synced = true}, 50);
  restart(0, {.complete = true}, 90);
  fail(0);
  EXPECT_FALSE(stand(1));

  NodeEntry left_out = node(0);
  left_out.copy = {};
  left_out.version = left_out.version.next();
  map.merge(left_out);
  EXPECT_FALSE(stand(1));
}

TEST_F(Changes, ARecoveryGivesUpOnlyTheNodesThatItLeftOut) {
  Roll recovered = map.roll();
  ++recovered.number;
  recovered.recovered = true;
  recovered.ballot_number += kBallotsPerColdStart;
  map.merge(recovered);
  restart(1, {.complete = true}, 50);
  restart(2, {.complete = true}, 50);
  fail(0);
  EXPECT_FALSE(stand(1));

  NodeEntry left_out = node(0);
  left_out.copy = {};
  left_out.version = left_out.version.next();
  map.merge(left_out);
  EXPECT_TRUE(stand(1));
}

// The voters have forgotten that it was admitted.
TEST_F(Changes, AnOutsidersLaterLogStillCountsOnceItsNodeHasFailed) {
  Record two = record(0);
  two.in_sync.pop_back();
  choose(two);
  for (const unsigned number : {0, 1}) restart(number, {.synced = true}, 50);
  restart(2, {.synced = true}, 90);
  fail(2);
  EXPECT_FALSE(stand(1));
  EXPECT_THAT(make_routing(map)->owner(0)->why, testing::HasSubstr("start " + node(2).name()));
  map.merge(map.tombstone_for(node(2)));
  EXPECT_TRUE(stand(1));
}

TEST_F(Changes, OnlyAFullShardLendsAReplica) {
  for (const unsigned number : {1, 2}) edit(number, [](NodeEntry& entry) { entry.reassigned = true; });
  EXPECT_TRUE(step(0));
  EXPECT_THAT(numbers_in(record(0)), ElementsAre(0, 2));
  EXPECT_FALSE(step(0));
}

TEST_F(Changes, SlotsAreAddedOnlyAfterTheDropAndAlwaysHaveARoute) {
  ASSERT_TRUE(step(0, kBegin));
  ASSERT_TRUE(step(1));
  EXPECT_FALSE(step(1));
  EXPECT_EQ(routed_to(0), 0);
  ASSERT_TRUE(step(0, {.drop_move = MoveId(7)}));
  EXPECT_FALSE(step(0, {.abandon_move = MoveId(7)}));
  EXPECT_EQ(routed_to(0), 1);
  ASSERT_TRUE(step(1));
  ASSERT_TRUE(step(0));
  EXPECT_EQ(record(0).slots.text(), "100-8191");
  EXPECT_EQ(record(1).slots.text(), "0-99,8192-16383");
  EXPECT_FALSE(step(0) || step(1));
}

TEST_F(Changes, ATakeOverAbandonsAMoveAndTheTargetThenUnstagesIt) {
  ASSERT_TRUE(step(0, kBegin) && step(1));
  fail(0);
  choose(stand(1)->record);
  EXPECT_FALSE(record(0).outgoing);
  ASSERT_TRUE(step(1));
  EXPECT_FALSE(record(1).incoming);
  EXPECT_EQ(routed_to(0), 0);
}

TEST_F(Changes, OldNewsOfAMoveCannotStageItAgain) {
  ASSERT_TRUE(step(0, kBegin));
  Record target = record(1);
  target.added = next_epoch(1);
  choose(target);
  EXPECT_FALSE(step(1));
}

TEST_F(Changes, ADeadShardIsRoutedToALiveStandIn) {
  for (const unsigned number : {0, 1, 2}) fail(number);
  const auto routing = make_routing(map);
  EXPECT_EQ(routing->owner(0)->state, Routing::Shard::State::kDown);
  EXPECT_EQ(routing->nodes[routing->owner(0)->contact].id, id_of(4));
}

TEST(Revive, NeverComesBackEmptyBesideASurvivorWithData) {
  Fleet fleet(3, 3, {{0, 1}}, 1);
  fleet.fail(0);
  fleet.edit(1, [&](NodeEntry& entry) {
    entry.copy = CopyId(1);
    entry.idle_data = IdleData{ShardId(0), {fleet.record(0).tenure, {100}}};
  });
  const auto may_revive = [&](unsigned node) {
    return revive(fleet.map, fleet.record(0), fleet.node(node), fleet.next_epoch(0)).has_value();
  };
  EXPECT_TRUE(may_revive(1));
  EXPECT_FALSE(may_revive(2));
  fleet.fail(1);
  EXPECT_TRUE(may_revive(2));
}

}  // namespace
}  // namespace quorate::cluster
