// Folders that prove themselves, and folders that cannot (F1 to F4).
#include "sim/stories/sealed_folders.h"

#include "sim/hooks.h"
#include "sim/stories/story.h"

namespace quorate::sim {
namespace {

constexpr Duration kShortWait = 2s;

Plan impatient(Plan plan, bool without_silent = true) {
  plan.cluster.restart_wait = kShortWait;
  plan.cluster.restart_without_silent = without_silent;
  return plan;
}

Plan with_right_clocks(Plan plan) {
  plan.began = 1'800'000'000s;
  return plan;
}

void power_off(Story& story, const Nodes& nodes) {
  for (const NodeNumber node : nodes) story.cut_power(node);
}

void power_on(Story& story, const Nodes& nodes) {
  for (const NodeNumber node : nodes) story.start(node);
}

void shut_down_all(Story& story) {
  for (const NodeNumber node : story.all()) story.process(node)->stop(false);
  story.run_for(1s);
}

void take_backups(Story& story, const Nodes& nodes) {
  for (const NodeNumber node : nodes) story.back_up(node);
}

void restore_backups(Story& story, const Nodes& nodes) {
  for (const NodeNumber node : nodes) story.damage(node, World::Damage::kOlder);
}

Nodes seated_nodes(Story& story) {
  return story.nodes(
      [&](NodeNumber node) { return story.process(node) && story.process(node)->agent().stats().seated; });
}

std::map<Slot, Value> values_held(Story& story) {
  std::map<Slot, Value> values;
  for (const auto& [shard, record] : story.records.newest()) {
    const Lists& lists = story.process(story.members(shard).front())->data().lists();
    for (const Slot slot : lists.slots()) values[slot] = lists.read(slot);
  }
  return values;
}

void put_every_folder_back(Story& story, unsigned lives) {
  shut_down_all(story);
  take_backups(story, story.all());
  story.filter = {};
  story.heal();
  power_off(story, story.all());
  restore_backups(story, story.all());
  story.records.voters_may_forget();
  for (unsigned life = 0; life < lives; ++life) {
    power_off(story, story.all());
    power_on(story, story.all());
    story.run_for(3 * kShortWait);
  }
  EXPECT_THAT(ask(story, 0, "STATUS").text, testing::HasSubstr("copied, moved or put back"));
}

}  // namespace

void every_folder_is_put_back(unsigned lives) {
  Story story(impatient({}));
  put_every_folder_back(story, lives);
}

// No node hears which beats its keepers have, so none is judged, though the cluster serves.
void folders_are_copied_before_their_first_beat() {
  Story story(impatient({}), [](Story& unformed) {
    unformed.drop<cluster::LastBeat>([](NodeNumber, NodeNumber, const auto&) { return true; });
    power_off(unformed, unformed.all());  // A folder's first run asks no keeper.
    power_on(unformed, unformed.all());
  });
  put_every_folder_back(story, 1);
}

void a_shards_disks_are_put_back(unsigned lives_alone, bool answers_are_late) {
  Story story(impatient({.shards = 5, .folders = Folders::kImages}));
  const Nodes copies = story.copies(0);
  take_backups(story, copies);
  story.run_for(3s);
  power_off(story, copies);
  restore_backups(story, copies);
  const auto cut = story.network.impair(copies, story.all_but(copies), {});
  for (unsigned life = 0; life < lives_alone; ++life) {
    power_on(story, copies);
    story.run_for(200ms);
    power_off(story, copies);
  }
  story.network.mend(cut);
  if (answers_are_late)
    story.drop<cluster::LastBeat>([](NodeNumber, NodeNumber, const auto&) { return true; });
  power_on(story, copies);
  story.run_for(3 * kShortWait);
  story.filter = {};
  story.run_for(3 * kShortWait);
  EXPECT_THAT(ask(story, story.primary(1), "STATUS").text,
              testing::HasSubstr("come back from older folders"));
}

// The only sound folder has the latest log at hand. The others' beats show that the shard went on without it.
void a_copy_that_was_dropped_meets_copies_of_its_mates() {
  Story story(impatient({.shards = 5}));
  const Nodes copies = story.copies(0), mates{copies[0], copies[2]};
  take_backups(story, mates);
  story.run_for(500ms);
  story.cut_power(copies[1]);
  story.run_for(4s);
  power_off(story, mates);
  restore_backups(story, mates);
  power_on(story, copies);
  story.run_for(3 * kShortWait);
}

void one_disk_is_put_back_unseen_and_comes_back_alone() {
  Story story(impatient({.shards = 5, .folders = Folders::kImages}));
  const Nodes copies = story.copies(0);
  story.drop<cluster::Beat>([](NodeNumber, NodeNumber, const auto& beat) { return !beat.asks; });
  story.back_up(copies[1]);
  story.run_for(1s);
  power_off(story, copies);
  restore_backups(story, {copies[1]});
  story.start(copies[1]);
  story.run_for(3 * kShortWait);
  story.heal();
}

// The snapshots are of all the nodes that answer. They may be from while the third copy was out of sync.
void two_snapshots_meet_an_intact_copy_that_is_slow(bool was_dropped) {
  Story story({.shards = 1, .folders = Folders::kImages, .cluster = {.restart_wait = kShortWait}});
  const NodeNumber intact = story.candidate(0);
  const Nodes older = story.all_but({intact});
  if (was_dropped) story.kill(intact);
  story.run_for(3s);
  take_backups(story, older);
  story.heal();
  story.run_for(3s);
  power_off(story, story.all());
  restore_backups(story, older);
  story.records.voters_may_forget();
  power_on(story, older);
  story.run_for(4 * kShortWait);
  story.read(story.primary(0), 0);
  EXPECT_THAT(ask(story, older[0], "STATUS").text, testing::HasSubstr("write; start "));
  story.heal();
}

// Those hosts still have the receipts and the rings that match the snapshots.
void snapshots_return_to_the_hosts_that_their_disks_left() {
  Story story(impatient({.shards = 1, .folders = Folders::kImages}, false));
  const Nodes older = story.all_but({story.candidate(0)});
  story.run_for(3s);
  story.lose(story.all(), Loss::kKill);
  take_backups(story, older);
  std::map<NodeNumber, HostMemory> first_hosts;
  for (const NodeNumber node : story.all()) first_hosts[node] = story.change_host(node);
  story.heal();
  story.run_for(3s);
  power_off(story, story.all());
  restore_backups(story, older);
  story.records.voters_may_forget();
  for (const NodeNumber node : older) story.change_host(node, std::move(first_hosts[node]));
  power_on(story, older);
  story.run_for(4 * kShortWait);
  for (const NodeNumber node : older) story.read(node, 0);
  EXPECT_THAT(ask(story, older[0], "STATUS").text, testing::HasSubstr("write; start "));
  power_on(story, story.all());
  story.run_for(kShortWait);
  recover(story, older[0]);  // The intact log has no second beside it.
  story.heal();
}

void a_snapshot_counts_past_the_beat_of_a_silent_keeper() {
  Story story({.replicas = 0, .folders = Folders::kImages});
  const NodeNumber only = story.primary(0), keeper = story.primary(2);
  const Nodes older = story.all_but({keeper});
  story.run_for(2s);
  take_backups(story, older);
  story.run_for(3s);
  power_off(story, story.all());
  restore_backups(story, older);
  story.records.voters_may_forget();
  for (int life = 0; life < 6; ++life) {
    power_on(story, older);
    story.run_for(2s);
    story.cut_power(only);
  }
  power_on(story, story.all());
  story.run_for(5s);
  EXPECT_EQ(story.read(only, 0), Outcome::kRefused);
}

// The new nodes are in another rack, so they take the place of the first keepers.
void a_snapshot_is_from_before_its_keepers_joined() {
  Story story({.replicas = 0, .spares = 6, .racks = 1, .folders = Folders::kImages});
  const NodeNumber only = story.primary(0);
  const Nodes later = story.all_but({only, story.primary(1), story.primary(2)});
  story.clients.stop();
  for (const NodeNumber node : later) {
    story.kill(node);
    story.run_for(30s);
    ASSERT_TRUE(
        ask(story, only, "FORGET", fmt::format(R"({{"node": "{}"}})", story.machine(node).folder.id.hex()))
            .ok);
    story.damage(node, World::Damage::kEmpty);
    story.move_to_rack(node, 1);
  }
  story.run_for(15s);
  story.back_up(only);
  power_on(story, later);
  story.run_for(3s);
  ASSERT_EQ(story.write(only, 0), Outcome::kDone);
  story.run_for(3s);
  story.cut_power(only);
  restore_backups(story, {only});
  // A keeper also objects to a beat that is too low, but that may come after the take-over.
  story.drop<cluster::Beat>([](NodeNumber, NodeNumber, const auto& beat) { return !beat.asks; });
  story.start(only);
  story.run_for(5s);
  if (story.read(only, 0) != Outcome::kRefused) throw Violation{"older folders answer", ""};
}

void only_dropped_copies_come_back() {
  Story story(impatient({.shards = 5, .replicas = 3, .racks = 4}));
  const Nodes copies = story.copies(0), dropped{copies[2], copies[3]};
  power_off(story, dropped);
  story.run_for(2s);
  power_off(story, copies);
  power_on(story, dropped);
  story.run_for(3 * kShortWait);
  story.heal();
}

void unsynced_logs_lose_power_and_a_machine() {
  Story story(impatient(with_memory_acks({.shards = 5})));
  const Nodes copies = story.copies(0);
  for (const NodeNumber node : copies) story.process(node)->pause(Process::Part::kLog);
  story.run_for(300ms);
  power_off(story, copies);
  power_on(story, {copies[0], copies[1]});
  story.run_for(3 * kShortWait);
}

// Every node answers, so copied voters renew the roll. The one intact copy then dies before it has shown its
// log.
void two_dropped_copies_meet_voters_that_have_forgotten_it() {
  Story story(impatient({.replicas = 3, .racks = 4}));
  story.run_for(7s);
  const Nodes copies = story.copies(0), dropped{copies[1], copies[2]};
  const Nodes older = story.all_but({copies[1], copies[2], copies[3]});
  take_backups(story, older);
  for (const NodeNumber node : dropped) story.kill(node);
  story.run_for(700ms);
  power_off(story, story.all());
  restore_backups(story, older);
  story.records.voters_may_forget();
  power_on(story, story.all());
  story.process(copies[3])->pause(Process::Part::kLog);
  story.await("renewal");
  story.kill(copies[3]);
  story.run_for(3 * kShortWait);
  story.start(copies[3]);
  EXPECT_LT(story.outage(story.record(0).slots), 10);
}

void the_last_write_of_an_only_copy_is_damaged() {
  Story story(impatient({.replicas = 0}));
  const NodeNumber only = story.primary(0);
  story.clients.stop();
  story.run_for(1s);
  story.back_up(only);
  ASSERT_EQ(story.write(only, 0), Outcome::kDone);
  story.cut_power(only);
  story.spoil_last_write(only);
  story.start(only);
  story.run_for(3 * kShortWait);
  story.write(only, 0);
}

namespace {

Plan recycling(Plan plan, bool without_silent = true) {
  plan.replication.compact_after_bytes = 5000;
  plan.storage.segment_bytes = 3000;
  plan.command_gap = 5ms;
  return impatient(plan, without_silent);
}

void await_recycled_segments(Story& story, unsigned more) {
  const unsigned long& count = probes()["segment_recycled"];
  ASSERT_TRUE(story.run_until([&count, wanted = count + more] { return count >= wanted; }, 120s, 1ms));
}

}  // namespace

void power_fails_under_recycled_logs() {
  for (const bool without_silent : {false, true}) {
    Story story(recycling({.shards = 1}, without_silent));
    for (int round = 0; round < 10; ++round) {
      await_recycled_segments(story, 3);
      story.run_for(round * 7ms);
      power_off(story, story.all());
      story.heal();
    }
  }
}

void a_copy_with_a_recycled_log_is_left_alone_and_loses_power() {
  Plan plan = recycling({.replicas = 1});
  plan.replication.compact_after_bytes = 40'000;
  plan.storage.segment_bytes = 10'000;
  Story story(plan);
  const NodeNumber only = story.primary(0);
  await_recycled_segments(story, 40);
  story.clients.stop();
  story.kill(story.candidate(0));
  story.run_for(5s);
  ASSERT_EQ(story.copies(0), Nodes{only});
  story.cut_power(only);
  story.start(only);
  story.run_for(3 * kShortWait);
  if (story.write(only, 0) != Outcome::kDone) throw Violation{"a shard stays down", ""};
}

void copied_voters_outwait_the_others() {
  Story story(impatient({}));
  const Nodes older = seated_nodes(story);
  take_backups(story, older);
  story.run_for(1s);
  power_off(story, story.all());
  restore_backups(story, older);
  power_on(story, older);
  story.run_for(3 * kShortWait);
  if (!seated_nodes(story).empty()) throw Violation{"older folders vote", ""};
  story.heal();
}

namespace {

STORY(SealedFolders, ASiteComesBackWithoutAMachineOnceTheWaitIsOver) {
  for (const bool owner_changes : {false, true}) {
    Story story({.racks = 3, .cluster = {.restart_without_silent = true}});
    story.run_for(3s);
    const Nodes lost = story.rack(story.machine(story.primary(0)).rack);
    power_off(story, story.all());
    for (const NodeNumber node : owner_changes ? story.all() : Nodes()) story.touch_folder(node);
    power_on(story, story.all_but(lost));
    story.run_for(story.plan.cluster.restart_wait - 1s);
    EXPECT_EQ(story.events("take-over"), 0);
    EXPECT_LT(story.outage(), 5);
    story.heal();
  }
}

STORY(SealedFolders, ByDefaultOnlyTheShardOfASilentMachineWaitsAndARecoveryLosesNothing) {
  Story story({.shards = 5, .cluster = {.restart_wait = kShortWait}});
  story.run_for(3s);
  story.clients.stop();
  story.run_for(1s);
  const std::map<Slot, Value> before = values_held(story);
  const NodeNumber lost = story.primary(0);
  power_off(story, story.all());
  power_on(story, story.all_but({lost}));
  story.run_for(4 * kShortWait);
  EXPECT_EQ(story.primary(0), lost);
  for (unsigned shard = 1; shard < 5; ++shard)
    EXPECT_EQ(story.read(story.primary(shard), shard), Outcome::kDone);
  EXPECT_THAT(ask(story, story.primary(1), "RECOVER", "{}").text,
              testing::HasSubstr("nothing, unless its disk"));
  ASSERT_TRUE(recover(story, story.primary(1)));
  story.run_for(3s);
  EXPECT_EQ(values_held(story), before);
}

STORY(SealedFolders, RunningVotersShowThatASilentNodeWasOutOfSync) {
  Story story({.shards = 5, .cluster = {.restart_wait = kShortWait}});
  story.kill(story.candidate(0));
  story.run_for(3s);
  const Nodes copies = story.copies(0);
  power_off(story, copies);
  power_on(story, copies);
  EXPECT_LT(story.outage(story.record(0).slots), 5);
}

STORY(SealedFolders, CopiesThatStoppedInTurnDoWithoutTheirPrimary) {
  for (const std::size_t left : {2, 1}) {
    Story story(impatient({}));
    story.network.impair(story.all(), story.all(), {Story::kinds<cluster::Assign, cluster::RelayBatch>()});
    const NodeNumber lost = story.primary(0);
    for (std::size_t copies = 3; copies > left; --copies) {
      story.cut_power(story.candidate(0));
      story.run_for(2s);
    }
    ASSERT_EQ(story.copies(0).size(), left);
    power_off(story, story.all());
    story.network.mend_all();
    power_on(story, story.all_but({lost}));
    EXPECT_LT(story.outage(), 6) << left;
    story.heal();
  }
}

STORY(SealedFolders, ASiteThatComesBackWholeDoesNotWait) {
  for (const unsigned replicas : {0, 1, 2}) {
    Story story({.replicas = replicas});
    power_off(story, story.all());
    power_on(story, story.all());
    EXPECT_LT(story.outage(), 2) << replicas;
  }
}

// An overwrite in place leaves the same times as a change of owner does.
STORY(SealedFolders, ChangedTimesProveNothingWithoutAnotherNodesBeat) {
  for (const bool without_silent : {false, true}) {
    for (const bool touched : {false, true}) {
      Story story(impatient({.shards = 1, .replicas = 0}, without_silent));
      story.cut_power(0);
      if (touched) story.touch_folder(0);
      story.start(0);
      EXPECT_EQ(story.outage() < 5, !touched);
    }
  }
}

STORY(SealedFolders, ACopyThatWroteAloneComesBackWithoutItsMate) {
  Story story(impatient({.shards = 5, .replicas = 1}));
  const Nodes copies = story.copies(0);
  story.kill(copies[1]);
  story.run_for(2s);
  ASSERT_EQ(story.write(copies[0], 0), Outcome::kDone);
  power_off(story, story.all());
  power_on(story, story.all_but({copies[1]}));
  EXPECT_LT(story.outage(story.record(0).slots), 5);
}

STORY(SealedFolders, OneOfTwoCopiesInSyncIsNotEnough) {
  Story story(impatient({.shards = 5, .replicas = 1}));
  const Nodes copies = story.copies(0);
  power_off(story, copies);
  story.start(copies[0]);
  EXPECT_GE(story.outage(story.record(0).slots), 20);
}

STORY(SealedFolders, AStoppedClusterDoesWithoutAVotersLostFolder) {
  for (const bool without_silent : {false, true}) {
    for (const bool new_address : {false, true}) {
      if (new_address && !without_silent) continue;  // The lost folder is then only silent.
      Story story(impatient({.shards = 1}, without_silent));
      const NodeNumber emptied = story.primary(0);
      shut_down_all(story);
      story.damage(emptied, World::Damage::kEmpty);
      if (new_address) story.change_address(emptied);
      power_on(story, story.all());
      EXPECT_LT(story.outage(), 5);
    }
  }
}

STORY(SealedFolders, ARecoveredClusterComesBackFromAPowerCut) {
  for (const bool without_silent : {false, true}) {
    Story story(impatient({.spares = 3, .racks = 3}, without_silent));
    const Nodes kept = story.rack(story.machine(story.primary(0)).rack);
    story.lose(story.all_but(kept), Loss::kKill);
    story.run_for(4s);
    ASSERT_TRUE(recover(story, kept[0]));
    story.run_for(10s);
    power_off(story, kept);
    power_on(story, kept);
    story.run_for(3 * kShortWait);
    for (unsigned shard = 0; shard < 3; ++shard)
      EXPECT_EQ(story.read(story.primary(shard), shard), Outcome::kDone);
  }
}

STORY(SealedFolders, TwoTrustedLogsDoWithoutALongerOneThatCannotBeWritten) {
  Story story(impatient({.shards = 5}));
  const Nodes copies = story.copies(0);
  story.network.impair({copies[0]}, {copies[1], copies[2]}, {kLinkPackets});
  story.process(copies[0])->submit({story.key_of(0), true});
  story.run_for(20ms);
  power_off(story, copies);
  story.network.mend_all();
  story.set_disk(copies[0], DiskTrouble::kSyncsFail, story.plan.sync_time);
  power_on(story, copies);
  EXPECT_LT(story.outage(story.record(0).slots), 5);
}

STORY(SealedFolders, ByDefaultTwoCopiesTakeTheEndOfALongerLogThatCannotBeWritten) {
  Story story({.shards = 5});
  const Nodes copies = story.copies(0);
  story.network.impair({copies[0]}, {copies[1], copies[2]}, {kLinkPackets});
  story.process(copies[0])->submit({story.key_of(0), true});
  story.run_for(20ms);
  power_off(story, story.all());
  story.network.mend_all();
  story.set_disk(copies[0], DiskTrouble::kSyncsFail, story.plan.sync_time);
  power_on(story, story.all());
  EXPECT_LT(story.outage(story.record(0).slots), 5);
}

STORY(SealedFolders, AFolderThatWasPutBackIsAdmittedOnlyOnceItsSealKnowsTheNewCopy) {
  Story story({.shards = 5});
  const NodeNumber node = story.candidate(0);
  story.cut_power(node);
  story.move_folder(node);
  story.run_for(2s);
  story.drop<cluster::LastBeat>([&](NodeNumber, NodeNumber to, const auto&) { return to == node; });
  story.start(node);
  story.run_for(2s);
  EXPECT_THAT(story.copies(0), testing::Not(testing::Contains(node)));
  story.heal();
}

STORY(SealedFolders, OnlyTheSettingDoesWithoutACopyThatIsStillLoading) {
  for (const bool without_silent : {false, true}) {
    Story story(impatient({.shards = 5}, without_silent));
    const Nodes copies = story.copies(0);
    power_off(story, copies);
    power_on(story, copies);
    story.process(copies[2])->pause(Process::Part::kLog);
    EXPECT_EQ(story.outage(story.record(0).slots) < 5, without_silent);
  }
}

STORY(SealedFolders, OneMovedFolderNeedsNoOperator) {
  for (const unsigned shards : {1, 3}) {
    Story story({.shards = shards});
    shut_down_all(story);
    story.move_folder(story.primary(0));
    power_on(story, story.all());
    EXPECT_LT(story.outage(), 3);
  }
}

STORY(SealedFolders, AMovedClusterNeedsOneRecoveryAndLosesNothing) {
  for (const bool without_silent : {false, true}) {
    for (const Plan& plan : {Plan{}, with_memory_acks({}), Plan{.shards = 1, .replicas = 0}}) {
      Story story(impatient(plan, without_silent));
      story.clients.stop();
      story.run_for(1s);
      const std::map<Slot, Value> before = values_held(story);
      shut_down_all(story);
      for (const NodeNumber node : story.all()) story.move_folder(node);
      power_on(story, story.all());
      story.run_for(3 * kShortWait);
      EXPECT_EQ(story.events("take-over"), 0);
      EXPECT_THAT(ask(story, 0, "RECOVER", "{}").text, testing::HasSubstr("nothing, if these"));
      ASSERT_TRUE(recover(story, 0));
      ASSERT_TRUE(story.run_until([&] { return !weakness(story); }, 10s));
      EXPECT_EQ(values_held(story), before);
      for (const NodeNumber node : story.all()) EXPECT_TRUE(story.machine(node).set_aside.empty());

      story.run_for(100ms);
      shut_down_all(story);
      story.heal();
    }
  }
}

STORY(SealedFolders, EpochsRiseThoughTheFoldersAreFromSeveralRestartsAgo) {
  Story story(with_right_clocks({.shards = 1}));
  shut_down_all(story);
  take_backups(story, story.all());
  for (int life = 0; life < 3; ++life) {
    story.heal();
    power_off(story, story.all());
  }
  const Epoch before = story.record(0).epoch;
  restore_backups(story, story.all());
  story.records.voters_may_forget();
  power_on(story, story.all());
  story.run_for(5s);
  ASSERT_TRUE(recover(story, 0));
  story.run_for(3s);
  EXPECT_GT(story.process(0)->agent().map().epoch(ShardId(0)), before);
}

STORY(SealedFolders, EpochsRiseThoughSnapshotsAreRecoveredWithoutTheIntactCopy) {
  Story story(
      with_right_clocks({.shards = 1, .folders = Folders::kImages, .cluster = {.restart_wait = kShortWait}}));
  const Nodes older{0, 1};
  story.run_for(3s);
  take_backups(story, older);
  for (int life = 0; life < 3; ++life) {
    story.heal();
    power_off(story, story.all());
  }
  const Epoch before = story.record(0).epoch;
  restore_backups(story, older);
  story.records.voters_may_forget();
  power_on(story, older);
  story.run_for(4 * kShortWait);
  ASSERT_TRUE(recover(story, 0));
  story.run_for(3s);
  EXPECT_GT(story.process(0)->agent().map().epoch(ShardId(0)), before);
}

STORY(SealedFolders, EpochsOfARestartWithASilentNodeLeaveRoomForAFastClock) {
  Story story(with_right_clocks(impatient({.shards = 1, .spares = 1})));
  const Nodes copies = story.copies(0);
  story.run_for(7s);
  for (int life = 0; life < 2; ++life) {
    power_off(story, story.all());
    power_on(story, copies);
    ASSERT_LT(story.outage(), 10);
    story.run_for(3s);
  }
  EXPECT_LT(10ms * cluster::ballot_number_of(story.record(0).epoch), story.plan.began - 14h);
}

STORY(SealedFolders, ALogThatIsPutBackByItselfIsDoubted) {
  Story story(impatient({.shards = 5}));
  const Nodes copies = story.copies(0), older{copies[1], copies[2]};
  take_backups(story, older);
  story.run_for(2s);
  power_off(story, copies);
  for (const NodeNumber node : older) story.put_log_back(node);
  power_on(story, older);
  story.run_for(3 * kShortWait);
  story.heal();
}

STORY(SealedFolders, ALargeClusterSendsOneBeatASecondForEachNodeAndNoneWhileIdle) {
  Story story({.shards = 30, .racks = 7});
  unsigned beats = 0;
  story.drop<cluster::Beat>([&](NodeNumber, NodeNumber, const auto&) { return ++beats == 0; });
  story.run_for(5s);
  EXPECT_GE(beats, 4 * story.size());
  EXPECT_LE(beats, 6 * story.size());
  story.clients.stop();
  story.run_for(15s);
  beats = 0;
  story.run_for(5s);
  EXPECT_EQ(beats, 0);
}

// The power fails amid changes. Some machines never return, and some get an older folder or none. Every
// check of the simulator applies, and each shard that the rule covers must serve with no operator.
void lose_power_and_machines(std::uint64_t seed) {
  Random random(seed);
  Plan plan{.seed = seed,
            .shards = 1 + static_cast<unsigned>(random.below(6)),
            .replicas = 1 + static_cast<unsigned>(random.below(3)),
            .spares = static_cast<unsigned>(random.below(4)),
            .racks = 4,
            .folders = random.chance(0.5) ? Folders::kCopies : Folders::kWitnessedImages};
  if (plan.nodes() < 3) ++plan.spares;
  plan.cluster.restart_wait = random.between(0s, 3s);
  plan.cluster.restart_without_silent = true;
  plan.cluster.timing.replace_after = random.between(100ms, 3s);
  Story story(plan);
  story.run_for(2s);
  if (random.chance(0.3)) shut_down_all(story);
  take_backups(story, story.all());
  story.heal();
  story.run_for(random.between(0s, 4s));
  for (std::uint64_t changes = random.below(4); changes > 0; --changes) {
    const NodeNumber node = story.stage.pick(story.all());
    story.kill(node);
    story.run_for(story.stage.any_scale(1ms, 4s));
    story.start(node);
    story.run_for(story.stage.any_scale(1ms, 2s));
  }
  const Duration spread = story.stage.any_scale(10us, 1s);
  std::vector<cluster::Roll> rolls;
  for (const NodeNumber node : story.all()) {
    story.stage.after(random.between(0us, spread), [&, node] {
      if (const cluster::Map& map = story.process(node)->agent().map(); map.formed())
        rolls.push_back(map.roll());
      story.cut_power(node);
    });
  }
  story.run_for(spread + 1ms);

  std::set<NodeNumber> intact;
  std::set<NodeNumber> off;
  const double share = 0.4 * random.fraction();
  for (const NodeNumber node : story.all()) {
    if (!random.chance(share)) {
      intact.insert(node);
    } else if (random.chance(0.5)) {
      off.insert(node);
    } else {
      story.damage(node, random.chance(0.8) ? World::Damage::kOlder : World::Damage::kEmpty);
    }
  }
  const auto is_intact = [&](const NodeId& id) { return intact.contains(story.number_of(id)); };
  const bool has_voters = std::ranges::all_of(rolls, [&](const cluster::Roll& roll) {
    return std::cmp_greater_equal(std::ranges::count_if(roll.seats, is_intact, &cluster::Seat::node),
                                  roll.majority());
  });
  if (!has_voters) story.records.voters_may_forget();
  for (const NodeNumber node : story.all()) {
    if (!off.contains(node))
      story.stage.after(story.stage.any_scale(1ms, 5s), [&story, node] { story.start(node); });
  }
  story.run_for(20s);
  if (!has_voters) return;
  for (const auto& [shard, record] : std::map(story.records.newest())) {
    if (story.holder(record.primary()) != nullptr) continue;
    const auto intact_copies = std::ranges::count_if(record.in_sync, is_intact, &cluster::Member::node);
    if (std::cmp_greater_equal(intact_copies, std::min<std::size_t>(2, record.in_sync.size())))
      throw Violation{"a shard stays down", words(story, record)};
  }
}

TEST(SealedFolders, AnyMachinesMayBeLostInAPowerCut) {
  const char* first = std::getenv("FIRST_SEED");
  const char* count = std::getenv("SEEDS");
  const std::uint64_t from = first == nullptr ? 1 : std::stoull(first);
  for (std::uint64_t seed = from; seed < from + (count == nullptr ? 60 : std::stoull(count)); ++seed) {
    try {
      lose_power_and_machines(seed);
    } catch (const Violation& violation) {
      ADD_FAILURE() << "seed " << seed << ": " << violation.kind << ": " << violation.detail;
    }
  }
}

}  // namespace
}  // namespace quorate::sim
