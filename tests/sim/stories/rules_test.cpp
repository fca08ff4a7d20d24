// The checks must be able to fail: each rule is broken in turn, in the real code, and has to be caught.
// Random faults catch most. The rest need so exact a sequence that they get a story, which must also pass
// with the rule intact.
#include "sim/hooks.h"
#include "sim/stories/feeds.h"
#include "sim/stories/late_witnesses.h"
#include "sim/stories/loggers.h"
#include "sim/stories/lone_copies.h"
#include "sim/stories/membership.h"
#include "sim/stories/moves.h"
#include "sim/stories/older_folders.h"
#include "sim/stories/repairs.h"
#include "sim/stories/rolling.h"
#include "sim/stories/rounds.h"
#include "sim/stories/sealed_folders.h"
#include "sim/stories/two_sides.h"
#include "sim/trial.h"

namespace quorate::sim {
namespace {

using namespace cluster;  // NOLINT(google-build-using-namespace)
using Damage = World::Damage;

// Only a ballot's proposer learns that it was chosen.
void keep_records_secret(Story& story) {
  story.drop<News>([](NodeNumber, NodeNumber, const News& news) { return !news.records.empty(); });
}

void an_admission_outlasts_another_ballot() {
  Story story({.shards = 5, .replicas = 3, .racks = 4});
  const Nodes copies = story.copies(0);
  const NodeNumber joiner = copies[3];
  story.kill(joiner);
  story.await("evict");
  const auto no_claims = story.network.impair({copies[0]}, story.all(), {Story::kinds<Accepted>()});
  story.kill(copies[2]);
  story.run_for(100ms);
  story.start(joiner);
  story.await("caught-up");

  story.network.impair({copies[0]}, {joiner}, {kLinkPackets});
  for (Socket* socket : story.process(joiner)->data().sockets()) socket->reset(false);
  story.network.impair({copies[0]}, story.all(), {Story::kinds<Promise>(), 0, 0, 300ms});
  story.network.mend(no_claims);
  story.await("evict");
  story.write(copies[0], 0);
  story.heal();
}

void a_hand_over_under_load_drops_no_copy() {
  Story story({.command_gap = 1ms});
  story.network.impair(story.all(), story.all(), {kLinkPackets, 0, 0, 10ms});
  const NodeNumber primary = story.primary(0);
  for (Duration at{}; at < 20ms; at += 500us)
    story.stage.after(at, [&] { story.process(primary)->submit({story.key_of(0), true}); });
  ask(story, story.candidate(0), "FAILOVER");
  story.run_for(100ms);
  if (story.events("evict") > 0) throw Violation{"a hand-over dropped a copy", ""};
}

void a_deposed_primary_hears_of_a_record_with_none_of_its_followers() {
  Story story({.shards = 5, .replicas = 1});
  const Nodes copies = story.copies(0);
  story.network.impair({copies[0]}, story.all(), {});
  story.process(copies[0])->submit({story.key_of(0), true});
  story.await("take-over", copies[1]);
  story.run_for(500ms);
  story.kill(copies[1]);
  story.start(copies[1]);
  story.await("take-over", copies[1]);
  story.run_for(500ms);
  story.heal();
}

// The winner's own silence keeps the old primary from answering, so a copy is at stake, and no write.
void a_follower_still_hears_its_deposed_primary() {
  Story story({.shards = 5});
  const Nodes copies = story.copies(0);
  const Record before = story.record(0);
  story.network.impair({copies[0]}, story.all(), {kDatagrams});
  story.await("take-over", copies[1]);
  story.run_for(3s);
  if (story.records.ever_dropped(before, before.in_sync[2].copy))
    throw Violation{"a take-over cost a healthy follower its place", ""};
  story.heal();
}

// Shard 0 drops its first replica, and no news says so. Returns its copies from before.
Nodes evict_in_secret(Story& story) {
  const Nodes copies = story.copies(0);
  keep_records_secret(story);
  story.network.impair({copies[0]}, {copies[1]}, {kLinkPackets});
  story.await("evict");
  story.run_for(500ms);
  return copies;
}

void an_eviction_is_known_only_to_the_old_voters() {
  Story story({.shards = 5});
  const Nodes copies = evict_in_secret(story);

  const auto no_votes = story.network.impair(story.all(), story.all(), {Story::kinds<Prepare>()});
  story.kill(copies[0]);
  story.await("renewal");
  story.network.impair({copies[2]}, story.all(), {Story::kinds<Prepare>()});
  story.network.mend(no_votes);
  story.run_for(3s);
  story.heal();
}

void an_evicted_replica_is_the_first_to_miss_its_primary() {
  Story story({.shards = 5});
  const Nodes copies = evict_in_secret(story);
  story.network.impair({copies[2]}, story.all(), {Story::kinds<Check, Prepare>()});
  story.kill(copies[0]);
  story.run_for(1s);
  story.heal();
}

void a_primary_claims_after_its_heir_has_won() {
  Story story({.shards = 5, .replicas = 1});
  const Nodes copies = story.copies(0);
  keep_records_secret(story);
  story.network.impair(story.all(), story.all(), {Story::kinds<PreVote, Assign>()});
  story.network.impair({copies[0]}, {copies[1]}, {kLinkPackets});
  const auto no_claims = story.network.impair({copies[0]}, story.all(), {Story::kinds<Accept>()});
  const auto no_candidate = story.network.impair({copies[1]}, story.all(), {Story::kinds<Prepare>()});
  story.run_for(6s);

  const auto away = story.network.impair({copies[0]}, story.all(), {});
  story.network.mend(no_candidate);
  story.await("take-over");
  story.run_for(500ms);
  story.network.mend(away);
  story.network.mend(no_claims);
  story.run_for(3s);
  story.heal();
}

void a_deposed_primary_gets_a_roll_that_began_in_doubt() {
  Story story({.shards = 5});
  const Nodes copies = story.copies(0);
  keep_records_secret(story);
  story.network.impair({copies[1]}, {copies[0], copies[2]}, {kLinkPackets});
  const auto away = story.network.impair({copies[0]}, story.all_but({copies[2]}), {});
  story.await("take-over", copies[1]);
  story.network.impair(story.all(), story.all(), {Story::kinds<Prepare>()});
  story.network.impair({copies[1]}, story.all(), {});
  const auto no_refutation = story.network.impair({copies[0]}, {copies[2]}, {Story::kinds<News, Who>()});
  story.await("renewal");

  story.network.mend(no_refutation);
  story.network.mend(away);
  story.run_for(5s);
  story.heal();
}

void votes_for_an_earlier_run_arrive_late() {
  Story story({.shards = 5, .replicas = 1});
  const Nodes copies = story.copies(0);
  std::vector<std::pair<NodeNumber, std::string>> votes;
  story.filter = [&](NodeNumber from, NodeNumber, std::string_view bytes) {
    const Message message = message_in(bytes);
    const auto* report = std::get_if<Unreachable>(&message);
    if (std::holds_alternative<Promise>(message) || (report && report->promise))
      votes.emplace_back(from, bytes);
    return !std::holds_alternative<News>(message) || std::get<News>(message).records.empty();
  };
  story.network.impair(story.all(), story.all(), {Story::kinds<PreVote, Reject, Assign>()});
  story.kill(copies[1]);
  story.await("evict");
  story.kill(copies[0]);
  story.start(copies[0]);
  story.await("stand");

  for (const auto& [voter, vote] : votes)
    story.process(copies[0])->receive(story.machine(voter).address, vote);
  story.run_for(1s);
  story.heal();
}

void the_voters_die_before_they_have_synced() {
  Story story({});
  const Nodes copies = story.copies(0);
  const Nodes voters{story.primary(1), story.primary(2)};
  story.network.impair(story.all(), story.all(), {Story::kinds<PreVote>()});
  // A copy of each shard runs on, or the next renewal would be cold, and the logs would be compared (R1).
  story.lose({copies[0]}, Loss::kPartition);
  story.run_for(350ms);
  for (const NodeNumber voter : voters) story.process(voter)->pause(Process::Part::kDisk);
  story.lose(story.all_but({voters[0], voters[1], copies[0], copies[1], copies[2]}), Loss::kPartition);
  story.run_for(200ms);
  story.lose({voters[0], voters[1], copies[1], copies[2]}, Loss::kKill);
  story.regain(voters, Loss::kKill);
  story.run_for(5s);
  story.heal();
}

// This checks the rule itself. A seat ends with its run, so no story is known in which a forgotten promise
// alone loses a write.
void the_disks_of_voters_hang_as_a_primary_dies() {
  Story story({});
  story.run_for(6s);  // No save is under way by then, so the disks still seem quick.
  for (const unsigned shard : {1, 2}) story.process(story.primary(shard))->pause(Process::Part::kDisk);
  bool promised = false;
  story.drop<Unreachable>([&](NodeNumber, NodeNumber, const Unreachable& report) {
    promised |= report.promise.has_value();
    return false;
  });
  story.kill(story.primary(0));
  story.run_for(1s);
  if (promised) throw Violation{"a promise left before it was synced", ""};
  for (const unsigned shard : {1, 2}) story.process(story.primary(shard))->resume(Process::Part::kDisk);
  story.heal();
}

void a_voter_comes_back_with_an_older_table() {
  Story story({});
  const Nodes copies = story.copies(0);
  const Nodes side{story.primary(1), story.primary(2), copies[1]};
  keep_records_secret(story);
  story.network.impair(story.all(), story.all(), {Story::kinds<PreVote, Unreachable>()});
  story.back_up(side[0]);
  story.network.impair({side[1], side[2]}, story.all_but({side[1], side[2]}), {});
  story.await("evict", copies[0]);
  story.run_for(500ms);

  story.kill(side[0]);
  story.damage(side[0], Damage::kOlder);
  story.network.mend_all();
  story.network.impair(side, story.all_but(side), {});
  story.start(side[0]);
  story.run_for(8s);
  story.heal();
}

void a_renewal_is_known_only_to_its_dead_driver() {
  Story story({.shards = 5});
  story.filter = [&](NodeNumber from, NodeNumber, std::string_view) {
    return story.process(from)->agent().stats().renewals == 0;
  };
  story.kill(story.primary(4));
  story.kill(story.await("renewal"));
  story.filter = nullptr;
  story.run_for(5s);
  story.heal();
}

void a_ballot_races_a_stalled_renewal() {
  Story story({.shards = 5});
  NodeNumber driver = kNobody;
  story.drop<RenewalAccept>([&](NodeNumber from, NodeNumber, const RenewalAccept&) {
    driver = from;
    return true;
  });
  story.kill(story.primary(4));
  story.run_until([&] { return driver != kNobody; }, 5s, 1ms);
  const auto stall =
      story.network.impair(story.all(), story.all(), {Story::kinds<RenewalPrepare, RenewalAccept>()});
  keep_records_secret(story);
  story.network.impair(story.all(), story.all(), {Story::kinds<Reject>()});

  const Nodes copies = story.copies(driver == story.primary(0) ? 1 : 0);
  story.network.impair({copies[0]}, {copies[1]}, {kLinkPackets});
  story.run_for(4s);
  const auto renewal_first = story.network.impair(story.all(), story.all(), {Story::kinds<Check, Prepare>()});
  story.kill(copies[0]);
  story.network.mend(stall);
  story.await("renewal");
  story.network.mend(renewal_first);
  story.run_for(5s);
  story.heal();
}

void two_sides_hold_different_rolls() {
  Story story({});
  const NodeNumber unseated = story.primary(2);
  const Nodes behind{unseated, story.candidate(1)};
  story.network.impair(behind, story.all(), {Story::kinds<Roll, Renewal>()});
  const auto away = story.network.impair({unseated}, story.all(), {});
  story.await("renewal");
  story.run_for(100ms);

  story.network.mend(away);
  const Nodes side{behind[0], behind[1], story.primary(0)};
  story.network.impair(side, story.all_but(side), {});
  story.run_for(5s);
  story.heal();
}

// R5 would stop this story and the next before they reach S13, so they do without it.
void an_older_folder_meets_a_voter_that_missed_a_renewal() {
  switches()["R5_live"] = true;
  Story story({});
  Nodes side = story.copies(2);  // With most of the nodes, so that it has witnesses too.
  side.push_back(story.candidate(1));
  const auto away = story.network.impair(side, story.all_but(side), {});
  side.insert(side.begin(), story.primary(0));
  story.back_up(side[0]);
  story.await("renewal");
  story.run_for(3s);

  story.cut_power(side[0]);
  story.damage(side[0], Damage::kOlder);
  story.network.impair(side, story.all_but(side), {});
  story.network.impair(side, side, {.loss = 0, .duplication = 1});
  story.network.mend(away);
  story.start(side[0]);
  story.run_for(15s);
  story.heal();
}

void both_voters_of_an_eviction_lose_their_tables() {
  switches()["R5_live"] = true;
  Story story({});
  const Nodes copies = story.copies(0);
  const Nodes voters{copies[0], story.primary(1)};
  keep_records_secret(story);
  story.network.impair(story.all(), story.all(), {Story::kinds<PreVote, Unreachable>()});
  story.network.impair({story.primary(2), copies[1]}, story.all(), {});
  story.await("evict", copies[0]);
  story.write(copies[0], 0);

  for (const NodeNumber node : {voters[0], voters[1], copies[2]}) story.cut_power(node);
  for (const NodeNumber node : voters) story.damage(node, Damage::kNoTable);
  story.network.mend_all();
  story.network.impair({copies[0]}, story.all(), {Story::kinds<Prepare>()}, true);
  for (const NodeNumber node : voters) story.start(node);
  story.run_for(10s);
}

void power_fails_while_every_disk_hangs() {
  Story story({.shards = 5});
  const Nodes copies = story.copies(0);
  for (const NodeNumber node : copies) story.process(node)->pause(Process::Part::kDisk);
  story.run_for(300ms);
  for (const NodeNumber node : copies) story.cut_power(node);
  story.heal();
}

// The write is in every ring and on no disk.
Nodes write_while_disks_hang(Story& story) {
  story.clients.stop();
  story.run_for(100ms);
  const Nodes copies = story.copies(0);
  for (const NodeNumber node : copies) story.process(node)->pause(Process::Part::kLog);
  story.process(copies[0])->submit({story.key_of(0), true});
  story.run_for(5ms);
  return copies;
}

void read_and_lose_power(Story& story, const Nodes& copies) {
  story.process(story.primary(0))->submit({story.key_of(0), false});
  story.run_for(50ms);
  for (const NodeNumber node : copies) story.cut_power(node);
  story.heal();
}

void a_shard_is_killed_with_a_write_in_its_rings_alone() {
  Story story(with_memory_acks({.shards = 5}));
  for (const NodeNumber node : write_while_disks_hang(story)) story.kill(node);
  story.heal();
}

void an_unsynced_write_is_read() {
  Story story({.shards = 5});
  read_and_lose_power(story, write_while_disks_hang(story));
}

void an_unsynced_write_is_read_from_the_next_primary() {
  Story story({.shards = 5});
  const Nodes copies = write_while_disks_hang(story);
  story.kill(copies[0]);
  story.run_for(200ms);
  read_and_lose_power(story, copies);
}

void a_shard_stops_syncing_for_a_moment_while_its_disks_hang() {
  Story story({.shards = 5});
  const Nodes copies = story.copies(0);
  story.clients.stop();
  story.run_for(100ms);
  for (const NodeNumber node : copies) story.ask_for(node, replication::AckAfter::kMemory);
  for (const NodeNumber node : copies) story.process(node)->pause(Process::Part::kLog);
  story.run_until([&] { return story.record(0).ack_after == replication::AckAfter::kMemory; }, 1s, 1ms);
  story.run_for(20ms);
  story.process(copies[0])->submit({story.key_of(0), true});
  story.run_for(20ms);
  story.ask_for(copies[0], replication::AckAfter::kDisk);
  story.run_for(100ms);
  read_and_lose_power(story, copies);
}

// The record says disk again, but only the two older folders bear the mark.
void two_folders_come_back_from_before_a_spell_without_syncs() {
  using enum replication::AckAfter;
  Story story({.shards = 5});
  const Nodes copies = story.copies(0);
  story.back_up(copies[0]);
  story.back_up(copies[1]);
  for (const NodeNumber node : copies) story.ask_for(node, kMemory);
  story.run_for(1s);
  story.process(copies[2])->pause(Process::Part::kLog);
  story.write(copies[0], 0);
  story.ask_for(copies[0], kDisk);
  story.run_until([&] { return story.record(0).ack_after == kDisk; }, 1s, 100us);
  for (const NodeNumber node : copies) story.cut_power(node);
  story.damage(copies[0], Damage::kOlder);
  story.damage(copies[1], Damage::kOlder);
  for (const NodeNumber node : copies) story.start(node);
  story.run_for(5s);
}

void one_older_log_comes_back_first() {
  Story story({.shards = 5});
  const Nodes copies = story.copies(0);
  story.back_up(copies[1]);
  story.run_for(1s);
  for (const NodeNumber node : copies) story.cut_power(node);
  story.damage(copies[1], Damage::kOlder);
  story.start(copies[1]);
  story.run_for(8s);
  story.heal();
}

void two_older_logs_come_back_first() {
  Story story({.shards = 5});
  const Nodes copies = story.copies(0);
  for (const NodeNumber node : {copies[1], copies[2]}) story.back_up(node);
  story.run_for(1s);
  for (const NodeNumber node : copies) story.cut_power(node);
  for (const NodeNumber node : {copies[1], copies[2]}) {
    story.damage(node, Damage::kOlder);
    story.start(node);
  }
  story.run_for(8s);
  story.heal();
}

void an_older_log_ends_in_a_write_that_a_silent_tenure_cut() {
  Story story({.shards = 5});
  const Nodes copies = story.copies(0);
  story.clients.stop();
  story.run_for(200ms);
  story.network.impair({copies[0]}, {copies[1]}, {kLinkPackets});
  story.process(copies[0])->submit({story.key_of(0), true});
  story.run_for(50ms);
  story.back_up(copies[2]);
  story.kill(copies[0]);
  story.await("take-over", copies[1]);
  story.run_for(1s);
  story.read(copies[1], 0);
  const std::size_t writes = story.history.length(story.key_of(0));

  for (const NodeNumber node : {copies[1], copies[2]}) story.cut_power(node);
  story.damage(copies[2], Damage::kOlder);
  for (const NodeNumber node : {copies[1], copies[2]}) story.start(node);
  story.stage.after(3s, [&story, first = copies[0]] { story.start(first); });
  const NodeNumber winner = story.await("take-over");
  story.run_for(1s);
  if (story.read(winner, 0) != Outcome::kDone) throw Violation{"a shard stays down", ""};
  if (story.history.length(story.key_of(0)) != writes)
    throw Violation{"an older folder beat an intact one, and brought back a dead write", ""};
}

void the_last_copy_loses_power_before_its_mark_is_synced() {
  Story story(with_memory_acks({.shards = 5}));
  const Nodes copies = story.copies(0);
  story.network.impair(story.all(), story.all(), {Story::kinds<Assign>()});  // So no replica is borrowed.
  story.process(copies[1])->pause(Process::Part::kDisk);  // An heir, so that it leaves no copy eligible.
  story.kill(copies[2]);
  story.kill(copies[0]);
  story.run_until([&] { return story.copies(0).size() == 1; }, 1s, 100us);
  story.cut_power(copies[1]);
  story.heal();
}

void the_last_copy_comes_back_from_before_its_mark() {
  Story story({.shards = 5});
  const Nodes copies = story.copies(0);
  story.back_up(copies[0]);
  story.run_for(1s);
  story.network.impair(story.all(), story.all(), {Story::kinds<Assign>()});  // So no replica is borrowed.
  story.kill(copies[1]);
  story.kill(copies[2]);
  if (!story.run_until([&] { return story.copies(0).size() == 1; }, 5s, 100us))
    throw Violation{"the last copy is never alone", ""};
  story.cut_power(copies[0]);
  story.damage(copies[0], Damage::kOlder);
  story.start(copies[0]);
  story.run_for(5s);
}

void a_write_is_left_on_one_copy(int restarts) {
  Story story({.shards = 5});
  const Nodes copies = story.copies(0);
  story.network.impair({copies[0]}, story.all(), {kLinkPackets});
  story.process(copies[0])->submit({story.key_of(0), true});
  story.run_for(20ms);
  story.kill(copies[1]);
  story.kill(copies[2]);
  for (int i = 0; i < restarts; ++i) {
    story.kill(copies[0]);
    story.start(copies[0]);
    story.await("take-over", copies[0]);
    story.run_for(200ms);
    story.read(copies[0], 0);
  }
  story.heal();
}

void a_source_dies_just_after_its_drop() {
  Story story({.spares = 3, .keys_per_shard = 20, .command_gap = 5ms});
  const Nodes copies = story.copies(0);
  ask(story, 0, "RESHARD", R"({"shards": 4, "confirm": true})");
  story.run_until([&] { return story.record(0).outgoing && story.record(0).outgoing->dropped; }, 10s, 10us);
  const Move move = *story.record(0).outgoing;
  const Slot moved =
      *std::ranges::find_if(story.clients.slots(), [&](Slot slot) { return move.slots.contains(slot); });

  // The source never hears that the target has the slots, so its move is still open when its primary dies.
  const auto deaf = story.network.impair(story.all(), copies, {Story::kinds<News, BeginMove>()}, true);
  story.run_until([&] { return story.record(move.peer.value).slots.contains(moved); }, 5s, 100us);
  story.kill(copies[0]);
  story.await("take-over", copies[1]);
  story.network.mend(deaf);
  story.run_for(300ms);
  for (const NodeNumber node : {story.primary(move.peer.value), copies[1]})
    story.clients.call(node, {moved, true});
  story.heal();
}

constexpr const char* kLostWrite = "an acknowledged write was lost";
constexpr const char* kForked = "chosen records form no chain";

struct Telling {
  void (*story)();
  const char* violation;  // That it must show with the rule broken, whatever it shows before.
};

const std::map<std::string, Telling> kStories{
    {"N4_snapshot", {a_deposed_primary_is_compacting_its_tail, "a sound folder does not load"}},
    {"N4_passed", {keys_turn_dirty_while_a_repair_asks_for_them, "copies differ"}},
    {"N1_seen", {an_unsynced_write_is_read, kLostWrite}},
    {"N1_inherited", {an_unsynced_write_is_read_from_the_next_primary, kLostWrite}},
    {"N2_unmarked_peer", {two_folders_come_back_from_before_a_spell_without_syncs, kLostWrite}},
    {"N10_seen", {[] { a_write_is_left_on_one_copy(1); }, "a reply rests on one copy"}},
    {"N10_logged", {[] { a_write_is_left_on_one_copy(2); }, "a reply rests on one copy"}},
    {"L1_rounds", {a_logger_and_its_primary_part_and_an_old_copy_returns, "a stale read"}},
    {"L1_synced", {the_disk_of_a_logger_hangs, "a logger lacks an answered command"}},
    {"L2_anchor", {a_second_logger_outlives_the_first_and_the_primary, "a shard stays down"}},
    {"L3_eligible", {an_old_copy_returns_to_neither_primary_nor_logger, kLostWrite}},
    {"L3_mark", {a_logged_primary_comes_back_from_before_its_logger, kLostWrite}},
    {"L4_gap", {a_copy_that_left_long_ago_meets_a_logger, "a stale read"}},
    {"L4_seal", {an_old_copy_deposes_a_primary_that_still_reaches_its_logger, kLostWrite}},
    {"L5_restarted", {a_logger_comes_back_on_an_older_folder, kLostWrite}},
    {"L6_moves", {slots_are_on_their_way_to_a_shard_that_loses_two_copies, "slots move to one full copy"}},
    {"L7_saved", {a_logger_returns_after_a_recovery, "committed data is overwritten"}},
    {"L8_images", {only_a_logger_and_an_older_copy_are_left, "a value that no write produced"}},
    {"L8_owed", {a_primary_is_lost_during_an_image, "a value that no write produced"}},
    {"L8_held", {a_primary_is_lost_during_an_image, "a stale read"}},
    {"L8_inherited", {a_primary_restarts_during_an_image, kLostWrite}},
    {"L9_waits", {only_a_logger_and_an_older_copy_are_left, "a stale read"}},
    {"L9_synced", {a_recovered_primary_loses_power_as_it_lays_a_tail, "a stale read"}},
    {"L9_kept", {a_logger_is_recovered_from_its_own_tail, "a shard stays down"}},
    {"R3_tails", {only_a_logger_keeps_its_latest_folder, kLostWrite}},
    {"S18_ends", {a_copy_that_was_once_eligible_has_missed_writes, kLostWrite}},
    {"S18_inherited", {a_lone_heir_shows_a_write_that_its_mate_lacks, kLostWrite}},
    {"S18_shown", {a_dropped_copy_comes_back_on_an_older_folder, kLostWrite}},
    {"S18_tenure", {a_dropped_copy_never_followed_the_primary_that_dropped_it, kLostWrite}},
    {"S19_voters", {a_lone_primary_is_deposed_by_an_eligible_copy, "a stale read"}},
    {"S19_accepted", {a_lone_primary_meets_a_take_over_that_only_its_voters_know, "a stale read"}},
    {"N2_stale_block", {power_fails_under_recycled_logs, kLostWrite}},
    {"N2_unmark", {a_shard_stops_syncing_for_a_moment_while_its_disks_hang, kLostWrite}},

    {"F1_seal", {[] { every_folder_is_put_back(1); }, kLostWrite}},
    {"F1_blank", {folders_are_copied_before_their_first_beat, kLostWrite}},
    {"F1_carry", {[] { every_folder_is_put_back(2); }, kLostWrite}},
    {"F2_beat", {[] { a_shards_disks_are_put_back(0, false); }, kLostWrite}},
    {"F2_early", {[] { a_shards_disks_are_put_back(20, false); }, kLostWrite}},
    {"F3_judged", {[] { a_shards_disks_are_put_back(0, true); }, kLostWrite}},
    {"F3_votes", {copied_voters_outwait_the_others, "older folders vote"}},
    {"F3_sound", {two_dropped_copies_meet_voters_that_have_forgotten_it, "sound voters forget a record"}},
    {"F3_committed", {a_copy_that_was_dropped_meets_copies_of_its_mates, kLostWrite}},
    {"F4_remembers", {two_dropped_copies_meet_voters_that_have_forgotten_it, kLostWrite}},
    {"F4_frayed", {the_last_write_of_an_only_copy_is_damaged, kLostWrite}},
    {"F4_blank_end", {a_copy_with_a_recycled_log_is_left_alone_and_loses_power, "a shard stays down"}},
    {"F2_runs", {a_snapshot_counts_past_the_beat_of_a_silent_keeper, kLostWrite}},
    {"F4_silent", {[] { two_snapshots_meet_an_intact_copy_that_is_slow(false); }, kLostWrite}},
    {"F4_dropped", {[] { two_snapshots_meet_an_intact_copy_that_is_slow(true); }, kLostWrite}},
    {"F3_receipt", {snapshots_return_to_the_hosts_that_their_disks_left, kLostWrite}},
    {"F5_spares", {snapshots_are_from_before_a_spare_joined, kLostWrite}},
    {"F6_stops", {an_intact_copy_returns_to_a_shard_that_went_back, "older folders answer"}},
    {"F4_proved", {only_dropped_copies_come_back, kLostWrite}},
    {"F3_grown", {a_snapshot_is_from_before_its_keepers_joined, "older folders answer"}},
    {"F4_two", {one_disk_is_put_back_unseen_and_comes_back_alone, kLostWrite}},
    {"F4_unsynced", {unsynced_logs_lose_power_and_a_machine, kLostWrite}},

    {"R1_receipt", {[] { a_rack_that_was_cut_off_meets_two_older_voters(false); }, kForked}},
    {"R2_witnesses", {the_primaries_come_back_first_from_a_clean_stop, "older folders vote"}},
    {"R2_number", {two_cold_starts_begin_from_one_roll, "two rolls of one number"}},
    {"R3_alone", {[] { the_voters_forget_that_a_stopped_replica_was_dropped(true); }, kLostWrite}},
    {"R3_outsiders", {a_short_shard_comes_back_before_its_missing_copy, "older folders answer"}},
    {"R3_slots", {a_shard_is_added_after_the_folders_are_copied, "two shards serve one slot"}},
    {"R5_live", {[] { a_rack_that_was_cut_off_meets_two_older_voters(true); }, kForked}},
    {"R4_set_aside",
     {[] { a_spare_outlives_the_older_folders_of_its_shard(false); }, "committed data is overwritten"}},
    {"R4_skim",
     {[] { a_spare_outlives_the_older_folders_of_its_shard(false, true); }, "committed data is overwritten"}},
    {"R4_greet_first",
     {[] { a_spare_outlives_the_older_folders_of_its_shard(true); }, "committed data is overwritten"}},

    {"D1_gone", {a_cut_off_rack_is_told_to_recover, kTwoSides}},
    {"D1_ended", {a_silent_primary_drops_a_copy_as_that_is_told_to_recover, kTwoSides}},
    {"D2_remember", {the_side_that_was_left_out_restarts_alone, kTwoSides}},
    {"D3_clock", {a_side_is_recovered_twice_and_reboots_before_another_is_recovered, kEpochFalls}},
    {"D6_sure",
     {[] { a_recovered_cluster_restarts_with_fast_clocks_and_is_recovered_again(false); }, kEpochFalls}},
    {"D6_wait", {snapshots_from_just_after_a_recovery_are_put_back_much_later, kEpochFalls}},
    {"D4_own_seeds", {[] { empty_every_seed(false); }, "a stranger is taken in"}},
    {"D3_cold_by_clock", {a_side_is_recovered_twice_and_reboots_before_another_is_recovered, kEpochFalls}},

    {"S8_highest", {an_eviction_is_known_only_to_the_old_voters, kForked}},
    {"N3_promise", {an_evicted_replica_is_the_first_to_miss_its_primary, kLostWrite}},
    {"S20_base", {only_the_coordinator_knows_the_base_of_an_eviction, kLostWrite}},
    {"S21_clean", {an_evicted_replica_stands_by_way_of_a_coordinator, kLostWrite}},
    {"S22_serial", {the_answers_to_an_earlier_round_come_late, kLostWrite}},
    {"E1_teller", {a_primary_is_cut_from_its_shard_and_the_tellers, "a FAIL with no majority"}},
    {"E1_relay", {a_primary_refuses_its_shard_and_the_relays, "a FAIL with no majority"}},
    {"S11_merge_record", {an_eviction_is_known_only_to_the_old_voters, kLostWrite}},
    {"S12_empty_table", {an_eviction_is_known_only_to_the_old_voters, kLostWrite}},
    {"S8_refuse", {a_primary_claims_after_its_heir_has_won, "an older epoch was not refused"}},
    {"S9_tenure", {a_primary_claims_after_its_heir_has_won, kForked}},
    {"S16_doubt", {a_deposed_primary_gets_a_roll_that_began_in_doubt, kForked}},
    {"S7_same_run", {votes_for_an_earlier_run_arrive_late, kForked}},
    {"S10_sync", {the_voters_die_before_they_have_synced, kLostWrite}},
    {"N3_synced", {the_disks_of_voters_hang_as_a_primary_dies, "a promise left before it was synced"}},
    {"S12_restart", {a_voter_comes_back_with_an_older_table, kLostWrite}},
    {"S11_adopt", {a_renewal_is_known_only_to_its_dead_driver, "two rolls of one number"}},
    {"S14_complete", {one_older_log_comes_back_first, kLostWrite}},
    {"S14_later_of_two", {one_older_log_comes_back_first, kLostWrite}},
    {"S14_every_log", {two_older_logs_come_back_first, kLostWrite}},
    {"S15_drop_is_final", {a_source_dies_just_after_its_drop, kLostWrite}},
    {"S15_claimed", {a_source_waits_long_for_its_drop, kLostWrite}},
    {"S17_obeyed", {a_copy_is_called_back_before_it_has_left, "an in-sync copy discards its data"}},
    {"U1_all_copies", {emptied_nodes_are_replaced_as_soon_as_each_is_ready, "a rolling update stops writes"}},
    {"U1_spread", {a_rack_is_lost_as_soon_as_the_one_before_it_is_ready, "a rolling update stops writes"}},
    {"U1_reached", {a_spare_starts_before_a_dead_copy_is_missed, "a node is ready beside a dead copy"}},
    {"U2_stays", {a_needed_copy_gets_sigterm, "a rolling update stops writes"}},
    {"U2_seated", {a_new_copy_gets_sigterm_before_it_is_seated, "two stopping nodes wait for each other"}},
    {"U2_vote", {a_needed_voter_gets_sigterm, "a stop takes the voters' majority"}},
    {"U3_records",
     {a_drain_is_asked_about_a_copy_that_returned_unseen, "a drain calls a needed copy safe to stop"}},
    {"U3_own_word", {a_node_that_missed_a_drain_is_asked_to_end_it, "a drain goes on after its end"}},
    {"S15_own_record", {a_source_hears_of_the_targets_addition_first, kLostWrite}},
    {"S14_opening_entry",
     {an_older_log_ends_in_a_write_that_a_silent_tenure_cut,
      "an older folder beat an intact one, and brought back a dead write"}},
    {"S2_tenure", {a_deposed_primary_hears_of_a_record_with_none_of_its_followers, kLostWrite}},
    {"S4_highest", {a_follower_still_hears_its_deposed_primary, "a shard stays short of copies"}},
    {"C5_recovery", {a_recovery_drops_writes_while_a_reader_is_away, kFeedHidesLoss}},
    {"S2_newer", {an_admission_outlasts_another_ballot, "an in-sync copy lacks an answered command"}},
    {"S9_drained", {a_hand_over_under_load_drops_no_copy, "a hand-over dropped a copy"}},
    {"S11_seal", {a_ballot_races_a_stalled_renewal, kLostWrite}},
    {"S12_one_roll", {two_sides_hold_different_rolls, kLostWrite}},
    {"S13_margin", {an_older_folder_meets_a_voter_that_missed_a_renewal, kLostWrite}},
    {"S13_doubtful", {both_voters_of_an_eviction_lose_their_tables, "a stale read"}},
    {"S13_by_seat", {an_older_folder_meets_a_voter_that_missed_a_renewal, kLostWrite}},
    {"S14_ack_before_log", {power_fails_while_every_disk_hangs, kLostWrite}},
    {"S14_ring_not_kept", {a_shard_is_killed_with_a_write_in_its_rings_alone, kLostWrite}},
    {"S14_hold", {the_last_copy_loses_power_before_its_mark_is_synced, "a shard stays down"}},
    {"S14_mark", {the_last_copy_comes_back_from_before_its_mark, kLostWrite}}};

// These stories begin once older folders have been believed, and copies of files never are.
const std::set<std::string> kNeedOlderDataServed{"R3_outsiders", "R3_slots", "R4_set_aside", "R4_skim",
                                                 "R4_greet_first"};

std::optional<Violation> ending_of(void (*story)()) {
  try {
    story();
  } catch (const Violation& violation) {
    return violation;
  }
  return std::nullopt;
}

// Few seeds catch these rules, so the search begins at one that did. After a change of timing, find the next
// with: simulate --break RULE --seeds 5000 --jobs 32 --failures 1
const std::map<std::string, std::uint64_t> kFirstSeeds{{"S11_merge_vote", 3815}, {"S15_committed", 208}};

std::optional<Violation> search(const std::string& rule) {
  constexpr std::uint64_t kSeeds = 5000;
  const std::uint64_t first = kFirstSeeds.contains(rule) ? kFirstSeeds.at(rule) : 1;
  for (std::uint64_t tried = 0; tried < kSeeds; ++tried) {
    const std::uint64_t seed = (first - 1 + tried) % kSeeds + 1;
    Plan plan = draw_plan(seed);
    plan.followed = rule.starts_with('C');
    std::optional<Violation> violation = run_trial(plan).violation;
    if (violation && violation->of_safety) return Violation{violation->kind, fmt::format("seed {}", seed)};
  }
  return std::nullopt;
}

class Rule : public testing::TestWithParam<std::string> {
  void TearDown() override {
    switches()[GetParam()] = switches()["R5_live"] = switches()["F6_stops"] = false;
    Stage::awaited.clear();
  }
};

TEST_P(Rule, IsCaughtWhenBroken) {
  const std::string& rule = GetParam();
  // A seal would stop most stories of older folders before they reach their rule, so they are told without.
  std::optional<WithFolders> unsealed;
  if (kStories.contains(rule) && !rule.starts_with('F')) {
    for (const Folders folders : {Folders::kCopies, Folders::kImages}) {
      if (folders == Folders::kCopies && kNeedOlderDataServed.contains(rule)) continue;
      const WithFolders sealed(folders);
      const std::optional<Violation> intact = ending_of(kStories.at(rule).story);
      EXPECT_FALSE(intact) << intact->kind << ": " << intact->detail << ", folders "
                           << static_cast<int>(folders);
    }
    unsealed.emplace(Folders::kUnsealed);
  }
  if (kStories.contains(rule)) {
    const std::optional<Violation> intact = ending_of(kStories.at(rule).story);
    ASSERT_FALSE(intact) << intact->kind << ": " << intact->detail;
  }
  // F6 would stop a shard that has lost writes before a client could see that.
  switches()[rule] = switches()["F6_stops"] = true;
  if (kStories.contains(rule)) Stage::awaited = {kStories.at(rule).violation};
  const std::optional<Violation> caught =
      kStories.contains(rule) ? ending_of(kStories.at(rule).story) : search(rule);
  ASSERT_TRUE(caught);
  if (kStories.contains(rule)) {
    EXPECT_EQ(caught->kind, kStories.at(rule).violation) << caught->detail;
  }
  fmt::print("{} is caught: {} ({})\n", rule, caught->kind, caught->detail);
}

std::vector<std::string> rules() {
  std::vector<std::string> names;
  for (const auto& [name, broken] : switches()) names.push_back(name);
  return names;
}

INSTANTIATE_TEST_SUITE_P(Safety, Rule, testing::ValuesIn(rules()),
                         [](const auto& test) { return test.param; });

}  // namespace
}  // namespace quorate::sim
