#include "sim/stories/older_folders.h"

namespace quorate::sim {
namespace {

using Damage = World::Damage;

void stop_cleanly(Story& story) {
  for (const NodeNumber node : story.all()) story.process(node)->stop(false);
  story.run_for(1s);
}

void start_nodes(Story& story, const Nodes& nodes) {
  for (const NodeNumber node : nodes) story.start(node);
}

void copy_folders(Story& story) {
  for (const NodeNumber node : story.all()) story.back_up(node);
}

void stop_and_put_back(Story& story, const Nodes& older, bool power_fails) {
  for (const NodeNumber node : story.all()) power_fails ? story.cut_power(node) : story.kill(node);
  for (const NodeNumber node : older) story.damage(node, Damage::kOlder);
  story.records.voters_may_forget();
}

Nodes voters(Story& story) {
  return story.nodes([&](NodeNumber node) { return story.process(node)->agent().stats().seated; });
}

// By the nodes' own account, for when the cluster has had two histories.
bool serves_in_full(Story& story) {
  const cluster::Map& map = story.process(0)->agent().map();
  const auto agrees = [&](NodeNumber node) {
    const cluster::Map& other = story.process(node)->agent().map();
    return other.digest() == map.digest() && encoded(other.roll()) == encoded(map.roll());
  };
  const auto full = [&](const cluster::Record& record) {
    return map.live_copies(record) == map.copies() && story.holder(record.primary()) != nullptr &&
           story.holder(record.primary())->data().replica().leading();
  };
  return std::ranges::all_of(story.all(), agrees) && std::ranges::all_of(map.active_records(), full);
}

// The other shards have gone back whole. If seals show that, they stay down.
bool first_shard_serves_again(Story& story) {
  if (story.plan.folders != Folders::kCopies)
    return story.run_until([&] { return serves_in_full(story); }, 30s);
  return story.outage(story.record(0).slots) < 20 &&
         story.run_until([&] { return story.copies(0).size() == story.plan.replicas + 1; }, 10s);
}

// They have gone back whole, and a node of the first shard exposes them (F6). That shard needs no operator.
void recover_the_other_shards(Story& story) {
  EXPECT_LT(story.outage(story.record(0).slots), 20);
  story.run_for(2s);
  recover(story, story.primary(0));
  EXPECT_TRUE(story.record(0).revivals.empty());
}

}  // namespace

void the_primaries_come_back_first_from_a_clean_stop() {
  Story story({});
  const Nodes older = voters(story);
  stop_cleanly(story);
  copy_folders(story);
  story.heal();
  for (unsigned shard = 0; shard < 3; ++shard) {
    while (std::ranges::count(older, story.primary(shard)) > 0)
      ask(story, story.candidate(shard), "FAILOVER");
  }
  story.run_for(10s);

  stop_and_put_back(story, older, true);
  for (int life = 0; life < 4; ++life) {
    for (const NodeNumber node : older) story.kill(node);
    start_nodes(story, older);
    story.run_for(3s);
    if (story.process(older[0])->agent().stats().seated) throw Violation{"older folders vote", ""};
  }
  story.heal();
}

// The other shards' replicas are witnesses of the roll, but have not saved the record that dropped the
// replica.
void the_voters_forget_that_a_stopped_replica_was_dropped(bool power_fails) {
  Story story({});
  story.run_for(7s);
  const Nodes copies = story.copies(0);
  const Nodes older = voters(story);
  copy_folders(story);
  story.kill(copies[1]);
  story.run_for(500ms);

  for (const NodeNumber node : power_fails ? older : Nodes()) story.cut_power(node);
  stop_and_put_back(story, older, false);
  start_nodes(story, story.all_but({copies[2]}));
  story.run_for(8s);
  story.heal();
}

// No older folder knows of the spare's part, so the shard goes back. The spare must keep what it has.
void a_spare_outlives_the_older_folders_of_its_shard(bool sent_away, bool loads_slowly) {
  const Plan plan{.shards = 1, .spares = 1, .cluster = {.restart_without_silent = true}};
  Story story(loads_slowly ? with_slow_loads(plan) : plan);
  const Nodes older = story.copies(0);
  const NodeNumber spare = story.all_but(older).front();
  stop_cleanly(story);
  copy_folders(story);
  story.heal();
  story.kill(story.candidate(0));
  story.run_until([&] { return std::ranges::count(story.copies(0), spare) > 0; }, 20s);
  story.run_for(1s);

  story.stage.overlook_violations();
  stop_and_put_back(story, older, true);  // Receipts would give them away, and they would wait for the spare.
  start_nodes(story, older);
  story.run_for(5s);
  for (int life = 0; life < 2; ++life) {  // So that their records are the later ones.
    stop_and_put_back(story, {}, true);
    start_nodes(story, older);
    story.run_for(5s);
  }
  if (loads_slowly) story.run_for(60s);  // So that their stream is by far the longer one.
  const auto no_links = story.network.impair({spare}, sent_away ? older : Nodes(), {kLinkPackets});
  story.start(spare);
  story.run_for(30s);
  story.network.mend(no_links);
  story.run_for(5s);
  recover(story, spare);
  if (!story.run_until([&] { return serves_in_full(story); }, 30s)) throw Violation{"a shard stays down", ""};
  story.run_for(10s);
  if (story.machine(spare).set_aside.empty()) throw Violation{"committed data is overwritten", ""};
}

void a_shard_is_added_after_the_folders_are_copied() {
  Story story({.shards = 1, .spares = 3, .cluster = {.restart_without_silent = true}});
  const Nodes older = story.copies(0);
  copy_folders(story);
  ask(story, 0, "RESHARD", R"({"shards": 2, "confirm": true})");
  story.run_for(20s);
  const Nodes added = story.copies(1);

  story.stage.overlook_violations();
  stop_and_put_back(story, older, true);
  start_nodes(story, older);
  story.run_for(5s);
  start_nodes(story, added);
  story.run_for(20s);
  const auto leads = [&](NodeNumber node) { return story.process(node)->data().replica().leading(); };
  if (std::ranges::any_of(added, leads)) throw Violation{"two shards serve one slot", ""};
  EXPECT_THAT(ask(story, added[0], "STATUS").text, testing::HasSubstr("shard 0 has its slots too"));
  for (const NodeNumber node : added) EXPECT_FALSE(story.process(node)->data().lists().slots().empty());

  ASSERT_TRUE(recover(story, older[0]));
  EXPECT_TRUE(story.run_until([&] { return !loose_end(story); }, 60s));
  // If their beats have exposed shard 0, that is the one to give the slots up.
  const Nodes& losers = story.plan.folders == Folders::kUnsealed ? added : older;
  EXPECT_EQ(
      std::ranges::count_if(losers, [&](NodeNumber node) { return !story.machine(node).set_aside.empty(); }),
      2);
}

// The folders are copied while a shard is short of a copy. That one comes back, and keeps its folder.
void a_short_shard_comes_back_before_its_missing_copy() {
  Story story({});
  const NodeNumber missing = story.candidate(0);
  story.kill(missing);
  story.run_for(7s);
  copy_folders(story);
  story.heal();
  story.run_for(1s);

  const Nodes older = story.all_but({missing});
  stop_and_put_back(story, older, true);
  story.stage.overlook_violations();  // The other shards go back whole.
  start_nodes(story, older);
  story.run_for(10s);
  const auto leads = [&](NodeNumber node) { return story.process(node)->data().replica().leading(); };
  const auto served = [&](NodeNumber node) {
    return leads(node) && story.process(node)->agent().map().self().shard == ShardId(0);
  };
  if (std::ranges::any_of(older, served)) throw Violation{"older folders answer", ""};
  EXPECT_THAT(ask(story, older[0], "STATUS").text, testing::HasSubstr("or forget it if it is gone for good"));
  story.start(missing);
  if (!story.run_until([&] { return leads(missing); }, 10s, 1ms)) throw Violation{"a shard stays down", ""};
}

// With the two older voters, the rack that missed its eviction makes most of the copies.
void a_rack_that_was_cut_off_meets_two_older_voters(bool power_fails) {
  Story story({.racks = 3});
  const Nodes away = story.rack(2), others = story.all_but(away);
  Nodes older = voters(story);
  std::erase_if(older, [&](NodeNumber node) { return std::ranges::count(away, node) > 0; });
  copy_folders(story);
  story.lose(away, Loss::kPartition);
  story.run_for(15s);
  story.lose(others, power_fails ? Loss::kPowerCut : Loss::kKill);
  for (const NodeNumber node : older) story.damage(node, Damage::kOlder);
  story.regain(away, Loss::kPartition);
  start_nodes(story, older);
  story.run_for(10s);
  story.heal();
}

void two_cold_starts_begin_from_one_roll() {
  Story story({.shards = 1});
  stop_cleanly(story);
  copy_folders(story);
  story.heal();
  story.clients.stop();
  const std::uint64_t first = story.process(0)->agent().map().roll().number;

  story.stage.overlook_violations();
  stop_and_put_back(story, story.all(), true);
  start_nodes(story, story.all());
  story.run_for(5s);
  if (story.process(0)->agent().map().roll().number <= first) throw Violation{"two rolls of one number", ""};
}

namespace {

FOLDER_STORY(OlderFolders, AnEmptiedNodeSpeaksForItsLostFolderAfterAnyRestarts) {
  Story story({});
  const NodeNumber emptied = story.candidate(0);
  const Nodes others = story.all_but(story.copies(0));
  stop_cleanly(story);
  story.damage(emptied, Damage::kEmpty);
  for (const Nodes& running : {Nodes(), others, others}) {
    start_nodes(story, running);
    story.start(emptied);
    story.run_for(2s);
    story.kill(emptied);
  }
  story.heal();
}

// A replica is dropped unbeknown to any node, and has the only folder that is not put back.
FOLDER_STORY(OlderFolders, TheCopyThatWasDroppedLastHasTheLatestLog) {
  Story story({.shards = 7});
  const Nodes copies = story.copies(0);
  copy_folders(story);
  story.run_for(1s);
  bool accepted = false;
  story.drop<cluster::Accepted>(
      [&](NodeNumber, NodeNumber to, const auto&) { return to == copies[0] && (accepted = true); });
  story.process(copies[1])->pause(Process::Part::kAll);
  ASSERT_TRUE(story.run_until([&] { return accepted; }, 5s));
  story.run_for(20ms);
  for (const NodeNumber node : copies) story.cut_power(node);
  story.filter = {};
  for (const NodeNumber node : {copies[0], copies[2]}) {
    story.damage(node, Damage::kOlder);
    story.start(node);
  }
  story.run_for(8s);
  story.heal();
}

// Of the two that went on without the primary, one gets an older folder and the other loses its map.
FOLDER_STORY(OlderFolders, AnOlderVoterAndADamagedOneDoNotBringBackADeposedPrimary) {
  for (const Loss loss : {Loss::kKill, Loss::kPause}) {
    Story story({.shards = 1});
    const Nodes copies = story.copies(0);
    copy_folders(story);
    story.lose({copies[0]}, loss);
    story.run_for(3s);
    for (const NodeNumber node : {copies[1], copies[2]}) story.cut_power(node);
    story.damage(copies[1], Damage::kOlder);
    story.lose_map(copies[2]);
    story.records.voters_may_forget();
    story.regain({copies[0]}, loss);
    start_nodes(story, copies);
    story.process(copies[2])->pause(Process::Part::kDisk);
    story.run_for(4s);
    story.process(copies[2])->resume(Process::Part::kDisk);
    story.run_for(4s);
    story.kill(copies[0]);
    story.heal();
  }
}

// The third voter missed its replacement by a spare, which has the only current folder.
FOLDER_STORY(OlderFolders, AnOlderVoterAndAnEmptiedOneRenewNothing) {
  Story story({.shards = 1, .spares = 1});
  const Nodes copies = story.copies(0);
  story.back_up(copies[0]);
  story.cut_power(copies[2]);
  story.run_for(20s);
  stop_and_put_back(story, {copies[0]}, true);
  story.damage(copies[1], Damage::kEmpty);
  const unsigned renewals = story.events("renewal");
  start_nodes(story, copies);
  story.run_for(10s);
  EXPECT_EQ(story.events("renewal"), renewals);
}

// No node that returns has saved the eviction, and only one has the writes that followed it.
FOLDER_STORY(OlderFolders, ARunningCopyWhoseEvictionIsForgottenDoesNotTakeOver) {
  Story story({});
  story.run_for(7s);
  const Nodes copies = story.copies(0), others = story.all_but({copies[1]}), older = voters(story);
  copy_folders(story);
  story.lose({copies[1]}, Loss::kPartition);
  story.await("evict", copies[0]);
  story.write(copies[0], 0);
  for (const NodeNumber node : others) story.cut_power(node);
  for (const NodeNumber node : older) story.damage(node, Damage::kOlder);
  story.records.voters_may_forget();
  story.regain({copies[1]}, Loss::kPartition);
  start_nodes(story, others);
  story.run_for(8s);
  story.heal();
}

// The primary was deposed while it was cut off, and still is when most voters return with older folders.
FOLDER_STORY(OlderFolders, ADeposedPrimaryThatMissesAColdRenewalDropsNoCopy) {
  Story story({.shards = 7});
  story.run_for(7s);
  const Nodes copies = story.copies(0), others = story.all_but(copies);
  copy_folders(story);
  story.lose({copies[0]}, Loss::kPartition);
  story.await("take-over");
  story.run_for(1s);
  for (const NodeNumber node : story.all_but({copies[0]})) story.cut_power(node);
  for (const NodeNumber node : others) story.damage(node, Damage::kOlder);
  story.records.voters_may_forget();
  story.stage.overlook_violations();  // The other shards go back whole.
  start_nodes(story, others);
  story.run_for(5s);
  story.regain({copies[0]}, Loss::kPartition);
  story.run_for(8s);
  // Copied voters renew nothing while a node is silent, so then nothing tells the primary to step down.
  EXPECT_EQ(story.process(copies[0])->data().replica().leading(), story.plan.folders == Folders::kCopies);
  EXPECT_NE(story.read(copies[0], 0), Outcome::kDone);
  EXPECT_NE(story.write(copies[0], 0), Outcome::kDone);
  start_nodes(story, copies);
  if (story.plan.folders != Folders::kCopies) recover_the_other_shards(story);
  EXPECT_TRUE(first_shard_serves_again(story));
  for (const NodeNumber node : copies) EXPECT_TRUE(story.machine(node).set_aside.empty());
}

FOLDER_STORY(OlderFolders, OneOlderVoterStopsNoShardBesideNodesThatOutlivedThePowerCut) {
  Story story({.racks = 3});
  const Nodes hit = story.all_but(story.rack(2));
  const NodeNumber older = *std::ranges::find_first_of(hit, voters(story));
  stop_cleanly(story);
  story.back_up(older);
  story.heal();
  story.run_for(20s);
  ASSERT_TRUE(story.process(older)->agent().stats().seated);
  for (const NodeNumber node : hit) story.cut_power(node);
  story.damage(older, Damage::kOlder);
  start_nodes(story, hit);
  EXPECT_LT(story.outage(), 10);
}

FOLDER_STORY(OlderFolders, ANodeThatNeverReturnsFromAPowerCutStopsOnlyItsOwnShard) {
  Story story({.racks = 3});
  const Nodes hit = story.all_but(story.rack(2));
  const NodeNumber lost = *std::ranges::find_if(hit, [&](NodeNumber node) {
    return std::ranges::count(story.copies(0), node) > 0 && !story.process(node)->agent().stats().seated;
  });
  for (const NodeNumber node : hit) story.cut_power(node);
  start_nodes(story, story.all_but({lost}));
  EXPECT_LT(story.outage(SlotSet::all() - story.record(0).slots), 10);
  story.run_for(2s);
  EXPECT_THAT(ask(story, story.primary(1), "STATUS").text, testing::HasSubstr("whose log may be later"));
  ASSERT_TRUE(recover(story, story.primary(1)));
  EXPECT_LT(story.outage(), 10);
}

FOLDER_STORY(OlderFolders, ACleanStopProvesNothingBesideTheRingOfALaterRun) {
  for (const bool last_is_alone : {false, true}) {
    Story story({});
    if (last_is_alone) {
      story.lose(story.all_but(voters(story)), Loss::kKill);
      story.run_for(3s);
    }
    for (const NodeNumber node : story.all()) {
      if (story.process(node)) story.process(node)->stop(false);
    }
    story.run_for(1s);
    copy_folders(story);
    story.heal();
    story.stage.overlook_violations();
    stop_and_put_back(story, story.all(), false);
    start_nodes(story, story.all());
    story.run_for(10s);
    for (const NodeNumber node : story.all()) EXPECT_FALSE(story.process(node)->data().replica().leading());
    ASSERT_TRUE(recover(story, 0)) << last_is_alone;
    ASSERT_TRUE(story.run_until([&] { return serves_in_full(story); }, 10s));
    for (const cluster::Record& record : story.process(0)->agent().map().active_records())
      EXPECT_EQ(story.write(story.number_of(record.primary().node), record.shard().value), Outcome::kDone);
  }
}

FOLDER_STORY(OlderFolders, DuringAnUpgradeARunningCopyWhoseEvictionIsForgottenDoesNotTakeOver) {
  Story story({.level = kLowestProtocolLevel});
  story.run_for(7s);
  const Nodes older = voters(story), stale{story.candidate(0)};
  copy_folders(story);
  story.lose(stale, Loss::kPartition);
  ASSERT_LT(story.outage(), 1.5);
  for (const NodeNumber node : story.all_but(stale)) story.cut_power(node);
  for (const NodeNumber node : older) story.damage(node, Damage::kOlder);
  story.records.voters_may_forget();
  story.heal();
}

FOLDER_STORY(OlderFolders, DuringAnUpgradeAShardThatLivedThroughAColdRenewalStillFailsOver) {
  Story story({.level = kLowestProtocolLevel});
  const Tenure tenure = story.record(0).tenure;
  for (const unsigned shard : {1, 2}) story.cut_power(story.primary(shard));
  story.run_for(2s);
  story.heal();
  ASSERT_EQ(story.record(0).tenure, tenure);
  story.kill(story.primary(0));
  EXPECT_LT(story.outage(), 2);
}

FOLDER_STORY(OlderFolders, OneBadPathKeepsNoRecordInQuestion) {
  Story story({});
  story.network.impair({story.primary(0)}, {story.candidate(0)}, {~kLinkPackets});
  for (const unsigned shard : {1, 2}) story.cut_power(story.primary(shard));
  story.run_for(1s);
  start_nodes(story, story.all());
  EXPECT_TRUE(story.run_until([&] { return bool(story.record(0).outlived); }, 10s));
}

// A replica is away while the folders are copied, and rejoins unbeknown to a third copy that is cut off.
FOLDER_STORY(OlderFolders, ACopyThatRanOnWaitsForAMateThatItLastKnewAsDropped) {
  for (const bool cleanly : {false, true}) {
    Story story({.racks = 3});
    const Nodes copies = story.copies(0), away = story.rack(story.machine(copies[2]).rack);
    const Nodes others = story.all_but(away);
    if (cleanly) story.process(copies[1])->stop(true);
    story.run_until([&] { return !cleanly || story.process(copies[1]) == nullptr; }, 30s);
    story.kill(copies[1]);
    story.run_for(7s);
    copy_folders(story);
    story.lose(away, Loss::kPartition);
    story.start(copies[1]);
    story.run_for(10s);
    ASSERT_EQ(story.write(story.primary(0), 0), Outcome::kDone);

    Nodes older = others;
    std::erase(older, copies[1]);
    for (const NodeNumber node : others) story.cut_power(node);
    for (const NodeNumber node : older) story.damage(node, Damage::kOlder);
    story.stage.overlook_violations();  // The other shards go back whole.
    story.regain(away, Loss::kPartition);
    start_nodes(story, older);
    story.run_for(10s);
    for (const NodeNumber node : {copies[0], copies[2]})
      EXPECT_FALSE(story.process(node)->data().replica().leading()) << cleanly;
    story.start(copies[1]);
    recover_the_other_shards(story);
    EXPECT_TRUE(first_shard_serves_again(story));
    EXPECT_TRUE(story.machine(copies[1]).set_aside.empty()) << cleanly;
  }
}

FOLDER_STORY(OlderFolders, AShardThatLivedThroughAColdRenewalTrustsItsRingsAgain) {
  Story story({});
  for (const unsigned shard : {1, 2}) story.cut_power(story.primary(shard));
  story.run_for(2s);
  story.heal();
  story.run_for(2s);
  const NodeNumber lost = story.candidate(0);
  ASSERT_FALSE(story.process(lost)->agent().stats().seated);
  story.lose(story.copies(0), Loss::kKill);
  start_nodes(story, story.all_but({lost}));
  EXPECT_LT(story.outage(), 15);
}

// Their hosts hold just what they would if the disks had run elsewhere, and snapshots were then put back.
FOLDER_STORY(OlderFolders, AfterEveryNodeIsKilledOnlyTheShardOfASilentNodeWaits) {
  Story story({});
  const NodeNumber lost = story.candidate(0);
  stop_and_put_back(story, {}, false);
  start_nodes(story, story.all_but({lost}));
  EXPECT_LT(story.outage(SlotSet::all() - story.record(0).slots), 15);
  story.run_for(25s);
  for (const NodeNumber node : story.all_but({lost})) EXPECT_NE(story.read(node, 0), Outcome::kDone);
  story.start(lost);
  EXPECT_LT(story.outage(), 2);
}

FOLDER_STORY(OlderFolders, ARackThatRunsOnVouchesForOneThatRestartsBesideADeadOne) {
  Story story({.racks = 3});
  story.lose(story.rack(0), Loss::kKill);
  story.lose(story.rack(1), Loss::kKill);
  story.regain(story.rack(1), Loss::kKill);
  EXPECT_LT(story.outage(), 5);
}

FOLDER_STORY(OlderFolders, VotersThatForgetADroppedReplicaAreExposedByTheirReceipts) {
  the_voters_forget_that_a_stopped_replica_was_dropped(false);
}

FOLDER_STORY(OlderFolders, ALogOfTheNextTenureDoesWithoutTheDeadPrimary) {
  Story story({.shards = 5});
  const Nodes copies = story.copies(0);
  story.kill(copies[0]);
  story.run_for(1s);
  for (const NodeNumber node : {copies[1], copies[2]}) story.cut_power(node);
  start_nodes(story, {copies[1], copies[2]});
  EXPECT_LT(story.outage(), 10);
}

// Two voters chose a take-over. One gets an older folder, and the other is the last to be sealed.
FOLDER_STORY(OlderFolders, ARenewalHearsEverySeatThatIsBack) {
  Story story({.replicas = 1});
  const NodeNumber older = story.primary(1), slow = story.primary(2);
  story.back_up(older);
  story.drop<cluster::News>([](NodeNumber, NodeNumber, const auto& news) { return !news.records.empty(); });
  story.kill(story.primary(0));
  story.await("take-over");
  for (const NodeNumber node : story.all()) story.kill(node);
  story.damage(older, Damage::kOlder);
  story.drop<cluster::RenewalPrepare>(
      [&](NodeNumber from, NodeNumber to, const auto&) { return from == slow || to == slow; });
  story.network.impair({slow}, story.all(), {Story::kinds<cluster::RenewalAccept>()}, true);
  start_nodes(story, story.all());
  story.run_for(5s);
  EXPECT_EQ(story.events("renewal"), 0);
  story.filter = {};
  story.heal();
}

FOLDER_STORY(OlderFolders, AReceiptLetsTwoOfThreeVotersGoOnWhenOneRestarts) {
  for (const bool cleanly : {false, true}) {
    Story story({.shards = 1});
    story.kill(story.candidate(0));
    story.run_for(10s);
    const NodeNumber restarted = story.primary(0);
    if (cleanly) story.process(restarted)->stop(true);
    story.run_until([&] { return !cleanly || story.process(restarted) == nullptr; }, 30s);
    story.kill(restarted);
    story.start(restarted);
    EXPECT_LT(story.outage(), 10) << cleanly;
  }
}

// The first claim is accepted unbeknown to its proposer, and the later ones are lost.
FOLDER_STORY(OlderFolders, ACrashLoopOfCandidatesForgetsNoClaim) {
  Story story({.shards = 5});
  const Nodes copies = story.copies(0);
  for (const NodeNumber node : copies) story.kill(node);
  story.run_for(4s);
  for (int life = 0; life < 40; ++life) {
    bool claimed = false;
    story.filter = [&](NodeNumber from, NodeNumber to, std::string_view bytes) {
      const cluster::Message message = message_in(bytes);
      const bool lost = life == 0 ? to == copies[1] && std::holds_alternative<cluster::Accepted>(message)
                                  : from == copies[1] && std::holds_alternative<cluster::Accept>(message);
      claimed |= lost;
      return !lost;
    };
    story.start(copies[1]);
    ASSERT_TRUE(story.run_until([&] { return claimed; }, 10s)) << life;
    story.kill(copies[1]);
  }
  story.filter = {};
  story.heal();
}

// Whole shards may go back here. The cluster must come together all the same, and no intact folder's
// committed writes may vanish: each is in its shard, or has been set aside.
void restore_anything(std::uint64_t seed) {
  Random random(seed);
  Story story({.seed = seed,
               .shards = 1 + static_cast<unsigned>(random.below(4)),
               .spares = static_cast<unsigned>(random.below(4)),
               .racks = 4});
  if (random.chance(0.5)) stop_cleanly(story);
  copy_folders(story);
  story.heal();
  for (std::uint64_t changes = random.below(4); changes > 0; --changes) {
    story.kill(story.stage.pick(story.all()));
    story.run_for(random.between(1s, 8s));
    story.heal();
  }
  story.clients.stop();
  story.run_for(random.between(300ms, 6s));
  std::map<NodeNumber, std::map<Slot, Value>> committed;
  for (const auto& [shard, record] : story.records.newest()) {
    for (const NodeNumber node : story.members(shard)) {
      const Lists& lists = story.process(node)->data().lists();
      for (const Slot slot : lists.slots()) committed[node][slot] = lists.read(slot);
    }
  }

  story.stage.overlook_violations();
  const double share = random.fraction();
  const Nodes older = story.nodes([&](NodeNumber) { return random.chance(share); });
  stop_and_put_back(story, older, random.chance(0.5));
  for (const NodeNumber node : story.all()) {
    const bool first = random.chance(std::ranges::count(older, node) > 0 ? 0.9 : 0.4);
    story.stage.after(random.between(0s, first ? 100ms : 15s), [&story, node] { story.start(node); });
  }
  story.run_for(16s);
  for (int tries = 0; !story.run_until([&] { return serves_in_full(story); }, 30s, 200ms); ++tries) {
    if (tries == 3) throw Violation{"the cluster does not come together", ""};
    recover(story, 0);
  }
  story.run_for(5s);

  const auto routing = story.process(0)->agent().routing();
  for (const auto& [node, values] : committed) {
    if (std::ranges::count(older, node) > 0) continue;
    for (const auto& [slot, value] : values) {
      const NodeNumber primary = story.number_of(routing->nodes[routing->owner(slot)->primary].id);
      const auto& saved = story.machine(node).set_aside;
      if (story.process(primary)->data().lists().read(slot) != value &&
          !(saved.contains(slot) && saved.at(slot) == value))
        throw Violation{"committed data is overwritten", fmt::format("n{}, slot {}", node, slot)};
    }
  }
}

FOLDER_STORY(OlderFolders, AnyMayComeBackInAnyOrder) {
  const char* more = std::getenv("SEEDS");
  for (std::uint64_t seed = 1; seed <= (more == nullptr ? 60 : std::stoull(more)); ++seed) {
    try {
      restore_anything(seed);
    } catch (const Violation& violation) {
      ADD_FAILURE() << "seed " << seed << ": " << violation.kind << ": " << violation.detail;
    }
  }
}

}  // namespace
}  // namespace quorate::sim
