// What RECOVER makes of the data that is left. No story here accepts the loss of a write that clients read
// again, so the simulator's own checks catch one.
#include <nlohmann/json.hpp>

#include "sim/stories/story.h"

namespace quorate::sim {
namespace {

using Damage = World::Damage;
using nlohmann::json;
using Phase = replication::Status::Phase;
using testing::HasSubstr;

Plan with_short_memory() {
  Plan plan{.shards = 5, .racks = 5, .link_window = 100};
  plan.replication = {.frame_bytes = 64, .backlog_bytes = 4000, .idle_backlog_bytes = 0};
  plan.replication.compact_after_bytes = 4000;
  return plan;
}

void fall_quiet(Story& story) {
  story.outage();
  story.clients.stop();
  story.run_for(1s);
}

void lose_folders(Story& story, const Nodes& nodes) {
  for (const NodeNumber node : nodes) story.kill(node);
  for (const NodeNumber node : nodes) story.damage(node, Damage::kEmpty);
  for (const NodeNumber node : nodes) story.start(node);
}

// Returns the report that it agreed to.
json agree(Story& story, NodeNumber node, json request = {{"all", true}}) {
  request["gone"] = unused_ids(story);
  const json report = json::parse(ask(story, node, "RECOVER", request.dump()).text);
  request["confirm"] = report["token"];
  const cluster::Answer answer = ask(story, node, "RECOVER", request.dump());
  EXPECT_TRUE(answer.ok) << answer.text;
  story.run_for(3s);
  return report;
}

// Leaves the node with all that clients will read again, and too far behind for anything but a full copy.
void leave_behind(Story& story, NodeNumber node) {
  fall_quiet(story);
  story.kill(node);
  story.run_for(1s);
  const Slot unread = story.key_of(0) + 1;
  const std::size_t writes = std::max<std::size_t>(100, 9 * story.plan.replication.compact_after_bytes / 400);
  for (std::size_t write = 0; write < writes; ++write)
    ASSERT_EQ(story.clients.call(story.primary(0), {.slot = unread, .write = true, .padding = 400}),
              Outcome::kDone);
}

STORY(Survivors, CopiesOnFullDisksAreLeftAlone) {
  Story story({.shards = 5, .racks = 5});
  fall_quiet(story);
  const Nodes copies = story.copies(0);
  for (const NodeNumber node : copies) story.kill(node);
  for (const NodeNumber node : copies) story.set_disk(node, DiskTrouble::kFull, story.plan.sync_time);
  for (const NodeNumber node : copies) story.start(node);
  story.run_for(5s);

  const json shard = agree(story, story.primary(1))["shards"].at(0);
  EXPECT_EQ(shard["survivors"].size(), 3);
  EXPECT_EQ(shard["missing"], json::array());
  EXPECT_TRUE(shard["left_alone"]);
  for (const NodeNumber node : copies) story.set_disk(node, DiskTrouble::kNone, story.plan.sync_time);
  story.heal();
}

STORY(Survivors, OneFullDiskDoesNotKeepAShardDownAfterAPowerCut) {
  Story story({.shards = 5, .racks = 5});
  fall_quiet(story);
  const Nodes copies = story.copies(0);
  for (const NodeNumber node : copies) story.cut_power(node);
  story.set_disk(copies[2], DiskTrouble::kFull, story.plan.sync_time);
  for (const NodeNumber node : copies) story.start(node);
  EXPECT_LT(story.outage(), 10);
  story.set_disk(copies[2], DiskTrouble::kNone, story.plan.sync_time);
  story.heal();
}

FOLDER_STORY(Survivors, OlderFoldersDoNotPassTheIntactOneForItsFullDisk) {
  Story story({.shards = 5, .racks = 5});
  const Nodes copies = story.copies(0);
  for (const NodeNumber node : copies) story.back_up(node);
  fall_quiet(story);
  for (const NodeNumber node : copies) story.cut_power(node);
  for (const NodeNumber node : {copies[0], copies[1]}) story.damage(node, Damage::kOlder);
  story.set_disk(copies[2], DiskTrouble::kFull, story.plan.sync_time);
  const auto no_splice = story.network.impair({copies[2]}, story.all(), {kLinkPackets});
  for (const NodeNumber node : copies) story.start(node);
  story.run_for(10s);
  for (const NodeNumber node : copies) EXPECT_EQ(story.read(node, 0), Outcome::kRefused);
  EXPECT_THAT(ask(story, copies[0], "STATUS").text, HasSubstr("has its latest log, but cannot write"));
  story.network.mend(no_splice);
  story.run_for(10s);
  story.set_disk(copies[2], DiskTrouble::kNone, story.plan.sync_time);
  story.heal();
}

STORY(Survivors, AFullCopyThatIsBrokenOffGoesBackToItsOldFiles) {
  Story story(with_short_memory());
  const Nodes copies = story.copies(0);
  leave_behind(story, copies[2]);
  story.start(copies[2]);
  story.await("rebuilding", copies[2]);
  lose_folders(story, {copies[0], copies[1]});
  story.run_for(5s);

  EXPECT_EQ(agree(story, story.primary(1))["shards"].at(0)["survivors"].size(), 1);
  EXPECT_EQ(story.primary(0), copies[2]);
  story.heal();
  for (const NodeNumber node : story.all()) story.cut_power(node);
  story.heal();
}

STORY(Survivors, OneThatWentBackToItsOldFilesServesWithNoRoomForASnapshot) {
  Plan plan = with_short_memory();
  // The simulated disk takes any write, so the survivor's own log must be too short to be compacted.
  plan.replication.compact_after_bytes = 12'000;
  Story story(plan);
  const Nodes copies = story.copies(0);
  leave_behind(story, copies[2]);
  story.set_disk_size(copies[2], 500);
  story.start(copies[2]);
  story.await("rebuilding", copies[2]);
  lose_folders(story, {copies[0], copies[1]});
  story.run_for(5s);

  agree(story, story.primary(1));
  ASSERT_EQ(story.primary(0), copies[2]);
  ASSERT_EQ(story.write(copies[2], 0), Outcome::kDone);
  const replication::Stats stats = story.process(copies[2])->data().replica().stats();
  ASSERT_EQ(stats.counters.snapshots, 0);
  story.cut_power(copies[2]);
  story.start(copies[2]);
  story.await("remnants", copies[2]);
  EXPECT_EQ(story.process(copies[2])->data().replica().stats().status.position, stats.status.position);
  story.set_disk_size(copies[2], 1 << 20);
  story.heal();
}

STORY(Survivors, OneWhoseFullCopyIsNotSavedLeadsOnlyOnceItCanServe) {
  Story story(with_short_memory());
  const Nodes copies = story.copies(0);
  leave_behind(story, copies[2]);
  story.start(copies[2]);
  story.await("rebuilding", copies[2]);
  const auto status = [&] { return story.process(copies[2])->data().replica().stats().status; };
  ASSERT_TRUE(story.run_until([&] { return status().phase == Phase::kFollowing; }, 10s, 10us));
  story.set_disk(copies[2], DiskTrouble::kFull, story.plan.sync_time);
  lose_folders(story, {copies[0], copies[1]});
  story.run_for(5s);
  ASSERT_FALSE(status().on_disk);
  EXPECT_THAT(ask(story, story.primary(1), "RECOVER", "{}").text, HasSubstr("yet to write a snapshot"));

  story.set_disk(copies[2], DiskTrouble::kNone, story.plan.sync_time);
  story.run_for(5s);
  agree(story, story.primary(1));
  story.heal();
}

STORY(Survivors, AFullCopyThatEndsInUnconfirmedWritesIsChosen) {
  Story story(with_short_memory());
  const Nodes copies = story.copies(0);
  leave_behind(story, copies[2]);
  story.start(copies[2]);
  story.await("rebuilding", copies[2]);
  story.lose({copies[2]}, Loss::kPause);
  for (const NodeNumber node : {copies[0], copies[1]}) story.set_disk(node, DiskTrouble::kNone, 500ms);
  story.clients.start();
  const auto stats_of = [&](NodeNumber node) { return story.process(node)->data().replica().stats(); };
  const auto stats = [&] { return stats_of(copies[2]); };
  ASSERT_TRUE(
      story.run_until([&] { return stats_of(copies[0]).applied > stats_of(copies[0]).committed; }, 5s));
  story.regain({copies[2]}, Loss::kPause);
  ASSERT_TRUE(story.run_until([&] { return stats().status.phase == Phase::kFollowing; }, 10s, 10us));
  lose_folders(story, {copies[0], copies[1]});
  story.run_for(5s);
  ASSERT_GT(stats().applied, stats().committed);
  ASSERT_FALSE(stats().status.on_disk);

  ASSERT_FALSE(agree(story, story.primary(1))["shards"].at(0)["left_alone"]);
  EXPECT_EQ(story.primary(0), copies[2]);
  story.heal();
}

STORY(Survivors, OldFilesThatARecoveryOverruledAreSetAside) {
  Story story(with_short_memory());
  const Nodes copies = story.copies(0);
  leave_behind(story, copies[2]);
  story.start(copies[2]);
  story.await("rebuilding", copies[2]);
  story.lose({copies[2]}, Loss::kPause);
  lose_folders(story, {copies[0], copies[1]});
  story.run_for(5s);
  ASSERT_TRUE(recover(story, story.primary(1)));
  story.run_for(3s);

  story.regain({copies[2]}, Loss::kPause);
  story.await("set-aside", copies[2]);
  story.heal();
}

STORY(Survivors, OneThatWaitsForItsTurnIsChosen) {
  Story story(with_short_memory());
  const Nodes copies = story.copies(0);
  leave_behind(story, copies[2]);
  story.drop<cluster::MayRebuild>([](NodeNumber, NodeNumber, const auto&) { return true; });
  story.start(copies[2]);
  ASSERT_TRUE(story.run_until(
      [&] { return story.process(copies[2])->data().replica().stats().status.phase == Phase::kWaiting; },
      5s));
  lose_folders(story, {copies[0], copies[1]});
  story.run_for(5s);

  EXPECT_EQ(agree(story, story.primary(1))["shards"].at(0)["survivors"].size(), 1);
  EXPECT_EQ(story.primary(0), copies[2]);
  story.heal();
}

STORY(Survivors, ABorrowedNodeKeepsTheLastDataOfItsOldShard) {
  Story story({.shards = 7, .racks = 7});
  fall_quiet(story);
  const Nodes needy = story.copies(6);
  story.network.impair(story.all_but(needy), {needy[0]}, {kLinkPackets});
  for (const NodeNumber node : {needy[1], needy[2]}) story.kill(node);
  const auto self = [&](NodeNumber node) { return story.process(node)->agent().map().self(); };
  const auto borrowed = [&] {
    return story.nodes([&](NodeNumber node) {
      return !std::ranges::count(needy, node) && self(node).shard == ShardId(6) && self(node).idle_data;
    });
  };
  ASSERT_TRUE(story.run_until([&] { return !borrowed().empty(); }, 20s));
  story.run_for(100ms);
  const NodeNumber survivor = borrowed().front();
  const unsigned donor = self(survivor).idle_data->shard.value;
  story.kill(needy[0]);
  for (const NodeNumber node : story.copies(donor)) story.kill(node);
  story.run_for(5s);

  agree(story, survivor, {{"shards", {6}}});
  agree(story, survivor, {{"shards", {donor}}});
  EXPECT_EQ(story.primary(donor), survivor);
  EXPECT_EQ(story.read(survivor, donor), Outcome::kDone);
}

STORY(Survivors, ADrainedOneLeadsAndIsNotSafeToStop) {
  Story story({.shards = 5, .racks = 5});
  fall_quiet(story);
  const Nodes copies = story.copies(0);
  const std::string drain = json{{"node", story.machine(copies[2]).folder.id.hex()}}.dump();
  const auto drained = [&] { return json::parse(ask(story, story.primary(1), "DRAIN", drain).text)["done"]; };
  drained();
  story.run_for(3s);
  ASSERT_TRUE(drained());
  lose_folders(story, {copies[0], copies[1]});
  story.run_for(10s);
  EXPECT_FALSE(drained());

  agree(story, story.primary(1));
  EXPECT_EQ(story.primary(0), copies[2]);
  story.heal();
}

STORY(Survivors, AnOnlyCopyThatIsFailIsNotDrained) {
  Story story({.shards = 5, .replicas = 0, .spares = 1});
  const NodeNumber node = story.primary(0);
  story.lose({node}, Loss::kPause);
  story.run_for(3s);
  const std::string drain = json{{"node", story.machine(node).folder.id.hex()}}.dump();
  EXPECT_FALSE(json::parse(ask(story, story.primary(1), "DRAIN", drain).text)["done"]);
}

STORY(Survivors, ANodeThatIsCutOffCallsNoOtherSafeToStop) {
  Story story({.shards = 5, .racks = 5});
  const NodeNumber drained = story.copies(0)[2], asked = story.candidate(1);
  const std::string drain = json{{"node", story.machine(drained).folder.id.hex()}}.dump();
  const auto progress = [&] { return json::parse(ask(story, asked, "DRAIN", drain).text); };
  progress();
  story.run_for(3s);
  ASSERT_TRUE(progress()["done"]);
  story.lose({asked}, Loss::kPartition);
  const json cut_off = progress();
  EXPECT_FALSE(cut_off["done"]);
  EXPECT_TRUE(cut_off.value("isolated", false));
  story.regain({asked}, Loss::kPartition);
  story.run_for(3s);
  EXPECT_TRUE(progress()["done"]);
}

STORY(Survivors, ADrainLeavesAMajorityOfTheVoters) {
  Story story({.shards = 1, .replicas = 1, .spares = 1, .racks = 2});
  EXPECT_THAT(ask(story, 1, "DRAIN", json{{"rack", story.process(0)->agent().map().self().rack}}.dump()).text,
              HasSubstr("majority of the voters"));
}

STORY(Moves, ANodeThatIsCutOffSetsNoGoal) {
  Story story({});
  const NodeNumber node = story.candidate(0);
  story.lose({node}, Loss::kPartition);
  EXPECT_FALSE(ask(story, node, "RESHARD", R"({"shards": 2, "confirm": true})").ok);
  story.regain({node}, Loss::kPartition);
  story.heal();
  EXPECT_EQ(story.records.newest().size(), 3);
}

STORY(Status, ASpareThatHasHeardFromNoOneIsNotReady) {
  Story story({.shards = 1, .spares = 1});
  const NodeNumber spare = story.all_but(story.copies(0)).front();
  const auto ready = [&] { return json::parse(ask(story, spare, "NODE").text)["ready"]; };
  story.kill(spare);
  story.network.impair(story.copies(0), {spare}, {});
  story.start(spare);
  story.run_for(100ms);
  EXPECT_FALSE(ready());
  EXPECT_THAT(ask(story, spare, "STATUS").text, HasSubstr("hears from no other"));
  story.heal();
  EXPECT_TRUE(ready());
}

STORY(Survivors, TheReportNamesSlotsThatMovedInAfterTheSurvivorLeft) {
  Story story({.shards = 5, .racks = 5});
  fall_quiet(story);
  const NodeNumber survivor = story.candidate(0), witness = story.primary(1);
  story.kill(survivor);
  ASSERT_TRUE(ask(story, witness, "RESHARD", R"({"shards": 4, "confirm": true})").ok);
  ASSERT_TRUE(story.run_until([&] { return story.records.newest().size() == 4; }, 60s));
  story.run_for(1s);
  for (const NodeNumber node : story.copies(0)) story.kill(node);
  story.run_for(3s);
  story.start(survivor);
  story.run_for(5s);
  EXPECT_THAT(ask(story, witness, "RECOVER", "{}").text, HasSubstr("since then come back empty"));
}

// Every node is killed after that many steps of a resharding, and the voters lose their folders.
void lose_the_roll_amid_moves(int steps) {
  Story story({});
  fall_quiet(story);
  story.run_for(7s);
  const cluster::Roll roll = story.process(0)->agent().map().roll();
  const Nodes voters =
      story.nodes([&](NodeNumber node) { return roll.seat_of(story.machine(node).folder.id).has_value(); });
  const Nodes others = story.all_but(voters);
  ASSERT_TRUE(ask(story, others[0], "RESHARD", R"({"shards": 2, "confirm": true})").ok);
  story.run_for(20ms);
  for (int step = 0; step < steps; ++step) story.await("move");
  for (const NodeNumber node : story.all()) story.kill(node);
  for (const NodeNumber node : others) story.start(node);
  story.run_for(5s);

  EXPECT_TRUE(agree(story, others[0])["roll_lost"]);
  EXPECT_TRUE(story.run_until([&] { return story.records.newest().size() == 2; }, 60s));
  EXPECT_LT(story.outage(), 20);
}

// The replicas hear no news of the move, and the source's do not get its purge. The primaries are the voters.
STORY(Survivors, ALostRollLeavesARangeWithTheTargetThatHasServedIt) {
  Story story({});
  fall_quiet(story);
  story.run_for(7s);
  const Nodes voters{story.primary(0), story.primary(1), story.primary(2)}, others = story.all_but(voters);
  std::optional<cluster::Move> move;
  story.filter = [&](NodeNumber from, NodeNumber to, std::string_view bytes) {
    const cluster::Message message = message_in(bytes);
    const auto* claim = std::get_if<cluster::Accept>(&message);
    if (!move && claim && claim->record.outgoing && claim->record.outgoing->dropped) {
      move = claim->record.outgoing;
      story.network.impair({from}, others, {kLinkPackets});
    }
    const auto* news = std::get_if<cluster::News>(&message);
    return !news || news->records.empty() || std::ranges::count(voters, to) > 0;
  };
  ASSERT_TRUE(ask(story, voters[0], "RESHARD", R"({"shards": 2, "confirm": true})").ok);
  const auto first_slot = [&] { return move->slots.ranges().front().first; };
  const auto taken = [&] { return move && story.record(move->peer.value).slots.contains(first_slot()); };
  ASSERT_TRUE(story.run_until(taken, 10s, 100us));
  story.run_for(2ms);
  ASSERT_EQ(story.clients.call(story.primary(move->peer.value), {first_slot(), true}), Outcome::kDone);
  for (const NodeNumber node : story.all()) story.kill(node);
  story.filter = {};
  story.network.mend_all();
  for (const NodeNumber node : others) story.start(node);
  story.run_for(5s);

  EXPECT_TRUE(agree(story, others[0])["roll_lost"]);
  EXPECT_TRUE(story.run_until([&] { return story.records.newest().size() == 2; }, 60s));
  for (const NodeNumber node : others) EXPECT_TRUE(story.machine(node).set_aside.empty());
  EXPECT_EQ(story.clients.call(story.primary(move->peer.value), {first_slot(), false}), Outcome::kDone);
}

STORY(Survivors, ALostRollUndoesNoMove) {
  for (int steps = 1; steps <= 40; steps += 3) lose_the_roll_amid_moves(steps);
}

}  // namespace
}  // namespace quorate::sim
