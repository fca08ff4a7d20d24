// Tangles from which a cluster once failed to recover by itself.
#include <nlohmann/json.hpp>

#include "sim/stories/story.h"

namespace quorate::sim {
namespace {

using Damage = World::Damage;

FOLDER_STORY(Recovery, ARunThatItsFolderDoesNotNameGetsNoSeat) {
  Story story({.shards = 1});
  story.back_up(2);
  story.kill(2);
  story.start(2);
  story.heal();

  story.kill(1);
  story.set_disk(1, DiskTrouble::kFull, story.plan.sync_time);
  story.start(1);
  story.run_for(300ms);
  for (const NodeNumber node : story.all()) story.kill(node);
  story.set_disk(1, DiskTrouble::kNone, story.plan.sync_time);
  story.damage(2, Damage::kOlder);
  story.heal();
}

STORY(Recovery, ATakeOverThatNoOneLearnedOfOutlastsACrashLoop) {
  Story story({.replicas = 0});
  const NodeNumber node = story.primary(0);
  story.drop<cluster::Accepted>([](NodeNumber, NodeNumber, const auto&) { return true; });
  story.kill(node);
  story.start(node);
  story.run_for(3s);

  story.network.impair({node}, story.all_but({node}), {});
  for (int restart = 0; restart < 40; ++restart) {
    story.kill(node);
    story.start(node);
    story.run_for(100ms);
  }
  story.heal();
}

// The roll that is at last chosen seats runs that ended long before.
STORY(Recovery, ARenewalThatNoOneLearnedOfOutlastsACrashLoop) {
  Story story({.shards = 1});
  const auto restart_all = [&](Duration life) {
    for (const NodeNumber node : story.all()) story.kill(node);
    for (const NodeNumber node : story.all()) story.start(node);
    story.run_for(life);
  };
  story.drop<cluster::RenewalAccepted>([](NodeNumber, NodeNumber, const auto&) { return true; });
  restart_all(2s);
  for (int restart = 0; restart < 200; ++restart) restart_all(20ms);
  story.heal();
}

// Each voter's answer then holds the accepted roll, and takes several datagrams.
STORY(Recovery, ALargeRollFinishesARenewalThatACrashCutShort) {
  Story story(
      {.shards = 150, .replicas = 0, .racks = 7, .keys_per_shard = 1, .command_gap = 1s, .latency = 2ms});
  const auto restart_all = [&] {
    for (const NodeNumber node : story.all()) story.kill(node);
    for (const NodeNumber node : story.all()) story.start(node);
  };
  story.drop<cluster::RenewalAccepted>([](NodeNumber, NodeNumber, const auto&) { return true; });
  restart_all();
  story.run_for(3s);
  story.filter = nullptr;
  restart_all();
  EXPECT_LT(story.outage(), 5);
}

STORY(Recovery, ALongNodeTimeoutLetsARenewalFinishOnASlowNetwork) {
  Plan plan{.shards = 1};
  plan.cluster.timing = {Timeouts{.node_timeout = 20s}};
  Story story(plan);
  for (const NodeNumber node : story.all()) story.kill(node);
  story.network.impair(story.all(), story.all(), {.loss = 0, .least_delay = 600ms});
  for (const NodeNumber node : story.all()) story.start(node);
  EXPECT_TRUE(story.run_until([&] { return story.events("renewal") > 0; }, 30s));
}

STORY(Recovery, RivalsLetASlowRenewalFinish) {
  Story story({.shards = 30, .replicas = 0, .racks = 7, .keys_per_shard = 1, .command_gap = 1s});
  std::map<NodeNumber, Instant> next_answer;
  story.drop<cluster::RenewalPromise>([&](NodeNumber, NodeNumber to, const auto&) {
    if (story.now() < next_answer[to]) return true;
    next_answer[to] = story.now() + 100ms;
    return false;
  });
  story.kill(0);
  story.start(0);
  EXPECT_TRUE(story.run_until([&] { return story.events("renewal") > 0; }, 10s));
}

// The old id is still alive in the maps of nodes that were away, and the new one is FAIL for a moment.
STORY(Recovery, OldNewsNeitherForgetsANewNodeNorSeatsTheDeadOne) {
  Story story({.shards = 1, .spares = 1, .racks = 4});
  const NodeNumber spare = story.all_but(story.copies(0)).front();
  const NodeId dead = story.machine(spare).folder.id;
  story.filter = [&](NodeNumber, NodeNumber, std::string_view bytes) {
    const cluster::Message message = message_in(bytes);
    const auto* report = std::get_if<cluster::Unreachable>(&message);
    return report == nullptr || report->node != dead;
  };
  story.kill(spare);
  story.damage(spare, Damage::kEmpty);
  story.start(spare);
  story.run_for(3s);
  story.kill(spare);
  story.kill(story.candidate(0));
  story.run_for(10s);

  const cluster::Map& map = story.process(story.primary(0))->agent().map();
  EXPECT_TRUE(map.node(dead)->alive());
  EXPECT_FALSE(map.roll().seat_of(dead));
  EXPECT_EQ(map.node(story.machine(spare).folder.id)->liveness, cluster::NodeEntry::Liveness::kFailed);
  story.heal();
}

STORY(Recovery, SyncedCopiesSoonHearOfTheEmptyNodeThatReplacedTheThird) {
  Story story({.shards = 30, .racks = 7, .keys_per_shard = 1, .command_gap = 400ms});
  const Nodes copies = story.copies(0);
  story.kill(copies[2]);
  story.start(copies[2]);
  story.run_until([&] { return !weakness(story); }, 5s);
  for (const NodeNumber node : copies) story.cut_power(node);
  story.damage(copies[2], Damage::kEmpty);
  for (const NodeNumber node : copies) story.start(node);
  EXPECT_LT(story.outage(), 4);
}

STORY(Recovery, AnEmptyNodeThatWasOnceFailStillStandsForTheLostOne) {
  Story story({.shards = 5, .racks = 5});
  const Nodes copies = story.copies(0);
  for (const NodeNumber node : copies) story.cut_power(node);
  story.damage(copies[2], Damage::kEmpty);
  story.start(copies[2]);
  story.run_for(3s);
  story.lose({copies[2]}, Loss::kPause);
  ASSERT_TRUE(story.run_until(
      [&] {
        return !story.process(story.primary(1))
                    ->agent()
                    .map()
                    .node(story.machine(copies[2]).folder.id)
                    ->alive();
      },
      30s));
  story.regain({copies[2]}, Loss::kPause);
  story.heal();
}

// Its first run saves no map. One that saves only part of the map forgets its birth too.
STORY(Recovery, AnEmptiedNodeMayRestartAtAnyMoment) {
  Story story({.shards = 5, .racks = 5});
  const Nodes copies = story.copies(0);
  for (const NodeNumber node : copies) story.cut_power(node);
  story.damage(copies[2], Damage::kEmpty);
  story.start(copies[2]);
  story.kill(copies[2]);
  story.heal();
}

STORY(Recovery, TheSideThatARecoveryLeftOutStopsWhenItReachesASurvivor) {
  Story story({.replicas = 1, .racks = 3});
  story.clients.stop();
  const Nodes kept = story.rack(0), away = story.all_but(kept);
  story.stage.overlook_violations();
  story.lose(away, Loss::kPause);
  story.run_for(4s);
  ASSERT_TRUE(recover(story, kept[0], away));
  story.run_for(2s);
  story.regain(away, Loss::kPause);
  story.run_for(10s);
  for (const NodeNumber node : away) {
    EXPECT_FALSE(story.process(node)->data().replica().leading());
    EXPECT_FALSE(story.process(node)->data().lists().slots().empty());
    EXPECT_THAT(ask(story, node, "STATUS").text, testing::HasSubstr("a new cluster without this node"));
    EXPECT_FALSE(recover(story, node));
  }
  for (const NodeNumber node : kept)
    EXPECT_THAT(ask(story, node, "STATUS").text, testing::Not(testing::HasSubstr("without this node")));
}

STORY(Recovery, ANodeThatJoinedTheSideThatWasLeftOutStopsToo) {
  Story story({.replicas = 1, .racks = 3});
  story.clients.stop();
  const Nodes kept = story.rack(0), away = story.all_but(kept);
  story.stage.overlook_violations();
  const auto cut = story.network.impair(kept, away, {});
  story.run_for(4s);
  ASSERT_TRUE(recover(story, kept[0], away));
  const NodeNumber joiner = *std::ranges::find_if(
      away, [&](NodeNumber node) { return !story.process(node)->agent().stats().seated; });
  story.kill(joiner);
  story.damage(joiner, Damage::kEmpty);
  story.start(joiner);
  story.run_for(10s);
  ASSERT_TRUE(story.process(joiner)->agent().map().formed());
  story.network.mend(cut);
  story.run_for(10s);
  EXPECT_THAT(ask(story, joiner, "STATUS").text, testing::HasSubstr("a new cluster without this node"));
}

void recover_alone(Story& story, NodeNumber node) {
  story.run_for(4s);
  ASSERT_TRUE(recover(story, node, story.all()));
  story.run_for(3s);
  recover(story, node, story.all());
  story.run_for(3s);
}

// The first side may have been recovered twice, and so have counted its id further up.
void recover_two_sides(std::uint64_t seed, bool twice) {
  Story story({.seed = seed, .shards = 1, .spares = 1});
  const Nodes copies = story.copies(0);
  const NodeNumber first = copies[0], second = copies[1];
  story.stage.overlook_violations();
  story.clients.stop();
  story.lose(story.all_but(copies), Loss::kKill);
  if (!twice) story.kill(copies[2]);
  story.network.impair({second}, {first, copies[2]}, {});
  story.network.impair({first, copies[2]}, {second}, {});
  if (twice) {
    story.lose({first, copies[2]}, Loss::kPowerCut);
    for (const NodeNumber node : {first, copies[2]}) story.start(node);
    recover_alone(story, first);
    story.kill(copies[2]);
  }
  recover_alone(story, first);
  recover_alone(story, second);
  const auto leads = [&](NodeNumber node) { return story.process(node)->data().replica().leading(); };
  ASSERT_TRUE(leads(first) && leads(second));
  story.network.mend_all();
  story.run_for(10s);
  EXPECT_FALSE(leads(first)) << seed;
  EXPECT_TRUE(leads(second)) << seed;
}

STORY(Recovery, OfTwoRecoveriesOfOneClusterTheEarlierStops) {
  for (std::uint64_t seed = 1; seed <= 8; ++seed) recover_two_sides(seed, seed > 6);
}

std::string confirmation(const Story& story, const nlohmann::json& report) {
  return nlohmann::json{{"confirm", report["token"]}, {"gone", unused_ids(story)}}.dump();
}

STORY(Recovery, OfSurvivorsThatAreToldToRecoverAtOnceOneActs) {
  Story story({});
  const Nodes kept = story.rack(0);
  story.clients.stop();
  story.lose(story.all_but(kept), Loss::kKill);
  story.run_for(4s);
  const auto report = nlohmann::json::parse(ask(story, kept[0], "RECOVER", "{}").text);
  unsigned started = 0;
  for (const NodeNumber node : kept) {
    story.process(node)->request("RECOVER", confirmation(story, report),
                                 [&](const cluster::Answer& answer) { started += answer.ok; });
  }
  story.run_for(10s);
  EXPECT_EQ(started, 1);
  for (const NodeNumber node : kept)
    EXPECT_EQ(story.process(node)->agent().map().cluster, story.process(kept[0])->agent().map().cluster);
}

STORY(Recovery, ASurvivorThatFreezesAmidARecoveryDoesNotFinishIt) {
  Story story({});
  const Nodes kept = story.rack(0);
  story.clients.stop();
  story.stage.overlook_violations();
  story.lose(story.all_but(kept), Loss::kKill);
  story.run_for(4s);
  const auto report = nlohmann::json::parse(ask(story, kept[0], "RECOVER", "{}").text);
  std::optional<bool> started;
  story.process(kept[0])->request("RECOVER", confirmation(story, report),
                                  [&](const cluster::Answer& answer) { started = answer.ok; });
  story.run_for(300ms);
  story.lose({kept[0]}, Loss::kPause);
  story.lose({kept[0]}, Loss::kPartition);  // Or word of the other recovery would be waiting for it.
  recover_alone(story, kept[1]);
  story.process(kept[0])->resume(Process::Part::kAll);
  story.run_for(100ms);
  story.network.mend_all();
  story.run_for(5s);
  EXPECT_EQ(started, false);
  EXPECT_THAT(ask(story, kept[1], "STATUS").text, testing::Not(testing::HasSubstr("without this node")));
}

STORY(Recovery, EpochsPassThoseOfColdStartsThatTheSurvivorMissed) {
  Story story({.shards = 1, .spares = 1, .cluster = {.restart_without_silent = true}});
  const NodeNumber survivor = story.candidate(0);
  const Nodes others = story.all_but({survivor});
  story.clients.stop();
  story.kill(survivor);
  story.run_for(15s);
  for (int start = 0; start < 3; ++start) {
    story.lose(others, Loss::kPowerCut);
    story.regain(others, Loss::kPowerCut);
    story.run_for(5s);
  }
  const Epoch before = story.record(0).epoch;
  ASSERT_GE(cluster::ballot_number_of(before), 3 * cluster::kBallotsPerColdStart);
  story.stage.overlook_violations();
  story.lose(others, Loss::kKill);
  story.start(survivor);
  recover_alone(story, survivor);
  EXPECT_GT(story.process(survivor)->agent().map().epoch(ShardId(0)), before);
}

STORY(Recovery, ASurvivorThatMissesTheNewIdJoinsWhenItReturns) {
  Story story({});
  const Nodes kept = story.rack(0);
  story.stage.overlook_violations();
  story.lose(story.all_but(kept), Loss::kKill);
  story.run_for(4s);
  const auto deaf = story.network.impair({kept[1]}, kept, {Story::kinds<cluster::Reborn>()});
  ASSERT_TRUE(recover(story, kept[0]));
  story.kill(kept[1]);
  story.run_for(30s);
  story.network.mend(deaf);
  story.start(kept[1]);
  story.run_for(5s);
  const cluster::Map& map = story.process(kept[1])->agent().map();
  EXPECT_EQ(map.cluster, story.process(kept[0])->agent().map().cluster);
  EXPECT_TRUE(map.formed());
}

Nodes recover_one_rack(Story& story) {
  const Nodes kept = story.rack(story.machine(story.primary(0)).rack);
  story.clients.stop();
  story.run_for(1s);
  story.lose(story.all_but(kept), Loss::kKill);
  // A shard with no copy on that rack comes back empty, without even its synced writes.
  for (unsigned shard = 0; shard < story.plan.shards; ++shard) {
    if (std::ranges::none_of(story.copies(shard), [&](NodeNumber node) { return story.process(node); }))
      story.history.accept_loss(story.record(shard).slots, false);
  }
  for (int step = 0; step < 2; ++step) {
    story.run_for(4s);
    recover(story, kept[0]);
  }
  story.run_for(10s);
  return kept;
}

STORY(Recovery, ARecoveredClusterComesBackFromACleanStop) {
  for (const unsigned replicas : {1, 2}) {
    Story story({.replicas = replicas, .spares = 3, .racks = 3});
    const Nodes kept = recover_one_rack(story);
    for (int stop = 0; stop < 2; ++stop) {
      for (const NodeNumber node : kept) story.process(node)->stop(true);
      story.run_for(10s);
      for (const NodeNumber node : kept) story.start(node);
      // As after a power cut, since the nodes that were left out have not been forgotten.
      story.run_for(story.plan.cluster.restart_wait + 10s);
      for (unsigned shard = 0; shard < 3; ++shard)
        EXPECT_EQ(story.read(story.primary(shard), shard), Outcome::kDone);
    }
  }
}

// The survivors' folders may be from before a node took the place of one that was left out.
STORY(Recovery, ARecoveredClusterSaysWhomToForgetAfterAPowerCut) {
  Story story({.spares = 3, .racks = 3});
  const Nodes kept = recover_one_rack(story);
  EXPECT_THAT(ask(story, kept[0], "STATUS").text, testing::HasSubstr("a recovery left it out"));
  for (const NodeNumber node : kept) story.cut_power(node);
  for (const NodeNumber node : kept) story.start(node);
  story.run_for(10s);
  EXPECT_THAT(ask(story, kept[0], "STATUS").text, testing::HasSubstr("or forget it if none did"));
  for (const NodeNumber node : story.all_but(kept))
    ask(story, kept[0], "FORGET", fmt::format(R"({{"node": "{}"}})", story.machine(node).folder.id.hex()));
  story.run_for(10s);
  for (unsigned shard = 0; shard < 3; ++shard)
    EXPECT_EQ(story.read(story.primary(shard), shard), Outcome::kDone);
}

// The emptied node may have been a recovery's only survivor, and that cluster may have grown since.
STORY(Recovery, TwoVotersWithReceiptsDoNotStartBesideAnEmptiedThird) {
  Story story({});
  const NodeNumber emptied = story.primary(0);
  for (const NodeNumber node : story.all()) story.kill(node);
  story.damage(emptied, Damage::kEmpty);
  for (const NodeNumber node : story.all()) story.start(node);
  story.run_for(10s);
  EXPECT_EQ(story.events("renewal"), 0);
}

STORY(Recovery, ARecoveredClusterThatServesNothingStopsNoOne) {
  Story story({.shards = 1, .spares = 1});
  const Nodes copies = story.copies(0), spare = story.all_but(copies);
  story.stage.overlook_violations();
  story.lose(spare, Loss::kPartition);
  story.run_for(4s);
  ASSERT_TRUE(recover(story, spare[0], copies));
  story.regain(spare, Loss::kPartition);
  story.run_for(10s);
  EXPECT_TRUE(story.process(copies[0])->data().replica().leading());
}

STORY(Recovery, ALonePrimarySendsItsClientsToNoVoterThatItHears) {
  Story story({});
  const Nodes copies = story.copies(0);
  story.lose({story.candidate(1), story.candidate(2), copies[1], copies[2]}, Loss::kKill);
  story.run_for(5s);
  ASSERT_EQ(story.copies(0).size(), 1);
  const auto named = [&] { return story.process(copies[0])->agent().routing()->beyond_the_cut.has_value(); };
  story.drop<cluster::TenureAnswer>([](NodeNumber, NodeNumber, const auto&) { return true; });
  EXPECT_FALSE(story.run_until(named, 10s));
  const auto cut = story.network.impair(story.all_but({copies[0]}), {copies[0]}, {});
  EXPECT_TRUE(story.run_until(named, 5s));
  story.network.mend(cut);
  story.run_for(1s);
  EXPECT_FALSE(named());

  const Nodes voters{story.primary(1), story.primary(2)};
  story.lose(voters, Loss::kKill);
  for (const NodeNumber node : voters) story.damage(node, Damage::kEmpty);
  story.regain(voters, Loss::kKill);
  EXPECT_FALSE(story.run_until(named, 10s));
}

STORY(Recovery, SyncedCopiesStopWaitingForALaterLogThatIsLost) {
  Story story({.command_gap = 5ms});
  const Nodes copies = story.copies(0);
  story.network.impair({copies[0]}, {copies[1], copies[2]}, {kLinkPackets});
  story.run_for(100ms);
  for (const NodeNumber node : copies) story.cut_power(node);
  story.start(copies[0]);
  story.run_for(2s);
  story.kill(copies[0]);
  story.damage(copies[0], Damage::kEmpty);
  story.heal();
}

// An idle primary with no replica confirms its heartbeats at once, and may be stale again by its next turn.
STORY(Recovery, SlotsMoveToAnIdleLonePrimaryThatIsSeldomFresh) {
  Plan plan{.shards = 1, .replicas = 0, .spares = 1};
  plan.replication.timing.fresh_for = 1ms;
  Story story(plan);
  story.clients.stop();
  ASSERT_TRUE(ask(story, 0, "RESHARD", R"({"shards": 2, "confirm": true})").ok);
  const auto halved = [&] { return story.record(0).slots.size() == kSlotCount / 2; };
  EXPECT_TRUE(story.run_until(halved, 30s));
}

// The node's discard meets a full disk, so for a while a restart may find its old shard's data.
void kill_a_founder(std::uint64_t seed) {
  Story story({.seed = seed, .shards = 4, .replicas = 0});
  const NodeNumber founder = story.primary(3);
  const auto retired = [&] { return story.records.newest().size() == 3; };
  ask(story, 0, "RESHARD", R"({"shards": 3, "confirm": true})");
  ASSERT_TRUE(story.run_until(retired, 20s, 10us));
  story.set_disk(founder, DiskTrouble::kFull, story.plan.sync_time);
  story.run_for(50ms);
  story.set_disk(founder, DiskTrouble::kNone, story.plan.sync_time);
  ask(story, 0, "RESHARD", R"({"shards": 4, "confirm": true})");
  ASSERT_TRUE(story.run_until([&] { return !retired(); }, 1500ms));
  story.run_for(200ms);
  story.kill(founder);
  story.heal();
}

STORY(Recovery, ANewShardOutlivesAFounderThatIsNotYetOnDisk) {
  for (std::uint64_t seed = 1; seed <= 10; ++seed) kill_a_founder(seed);
}

STORY(Recovery, AReplicaWhoseDiskFailsIsDroppedBeforeItHoldsUpWrites) {
  Story story({.command_gap = 5ms});
  story.set_disk(story.candidate(0), DiskTrouble::kFull, story.plan.sync_time);
  EXPECT_TRUE(story.run_until([&] { return story.copies(0).size() == 2; }, 200ms));
  story.run_for(10s);
  EXPECT_EQ(story.copies(0).size(), 2);
  EXPECT_EQ(story.events("evict"), 1);
  for (const NodeNumber node : story.all()) story.set_disk(node, DiskTrouble::kNone, story.plan.sync_time);
  story.heal();
}

void fail_a_primarys_disk(const Plan& plan, DiskTrouble trouble, Outcome due) {
  Story story(plan);
  const Nodes copies = story.copies(0);
  const auto late = story.network.impair({copies[1], copies[2]}, {copies[0]}, {kLinkPackets});
  story.stage.after(200ms, [&] { story.network.mend(late); });
  story.set_disk(copies[0], trouble, story.plan.sync_time);
  const Instant since = story.now();
  EXPECT_EQ(story.write(copies[0], 0), due);
  EXPECT_LT(story.now() - since, 500ms);
  EXPECT_TRUE(story.run_until([&] { return story.primary(0) != copies[0]; }, 100ms));
  story.set_disk(copies[0], DiskTrouble::kNone, story.plan.sync_time);
  story.heal();
}

STORY(Recovery, APrimaryWhoseDiskFailsAnswersItsWritesBeforeItIsReplaced) {
  fail_a_primarys_disk(with_memory_acks({}), DiskTrouble::kSyncsFail, Outcome::kDone);
}

// With `ack-after disk` it cannot confirm what it cannot sync.
STORY(Recovery, APrimaryThatCannotSyncLeavesItsWritesInDoubtAtOnce) {
  fail_a_primarys_disk({}, DiskTrouble::kSyncsFail, Outcome::kInDoubt);
  Plan plan;
  plan.storage.prepared_bytes = 0;  // Or the write may fit into space that the log has already.
  for (const DiskTrouble trouble : {DiskTrouble::kSyncsFail, DiskTrouble::kFull})
    fail_a_primarys_disk(plan, trouble, Outcome::kInDoubt);
}

// The primary cannot drain until the stuck replica is dropped.
STORY(Recovery, AHandOverDoesNotHoldBackAnEviction) {
  Story story({});
  const Nodes copies = story.copies(0);
  story.network.impair({copies[0]}, {copies[2]}, {kLinkPackets});
  story.run_for(1500ms);
  for (int asked = 0; asked < 4 && story.primary(0) != copies[1]; ++asked) {
    story.process(copies[1])->request("FAILOVER", "", nullptr);
    story.run_for(250ms);
  }
  EXPECT_EQ(story.events("evict"), 1);
  EXPECT_EQ(story.primary(0), copies[1]);
  story.heal();
}

STORY(Recovery, AnEmptyNodeAtALostOnesAddressIsPutToWorkAtOnce) {
  Story story({});
  const NodeNumber node = story.candidate(0);
  story.kill(node);
  story.damage(node, Damage::kEmpty);
  story.run_for(200ms);
  story.start(node);
  EXPECT_TRUE(story.run_until([&] { return !weakness(story); }, 1500ms));
}

STORY(Recovery, EveryMapKeepsTheSameFewForgottenNodes) {
  Story story({.shards = 1, .spares = 1, .command_gap = 1s});
  const NodeNumber spare = story.all_but(story.copies(0)).front();
  const auto map_of = [&](NodeNumber node) -> auto& { return story.process(node)->agent().map(); };
  for (std::size_t lost = 0; lost < cluster::Map::kTombstonesKept + 40; ++lost) {
    story.kill(spare);
    story.damage(spare, Damage::kEmpty);
    story.start(spare);
    ASSERT_TRUE(
        story.run_until([&] { return map_of(spare).formed() && map_of(spare).nodes().size() == 4; }, 20s));
  }
  story.run_for(5s);
  for (const NodeNumber node : story.all()) {
    EXPECT_EQ(map_of(node).tombstones().size(), cluster::Map::kTombstonesKept);
    EXPECT_EQ(map_of(node).nodes().size(), 4);
    EXPECT_EQ(map_of(node).digest(), map_of(0).digest());
  }
}

}  // namespace
}  // namespace quorate::sim
