#include "sim/stories/moves.h"

#include "cluster/healing/resharding.h"
#include "cluster/wire/datagram.h"
#include "cluster/wire/fragments.h"

namespace quorate::sim {
namespace {

using namespace cluster;  // NOLINT(google-build-using-namespace)

void expect(Story& story, const char* what, const std::function<bool()>& done) {
  if (!story.run_until(done, 20s, 20us)) throw Violation{"the story takes another course", what};
}

// Begins a resharding, and returns the first move out of shard 0 as soon as its target has staged it.
Move stage_a_move(Story& story, unsigned shards) {
  ask(story, 0, "RESHARD", fmt::format(R"({{"shards": {}, "confirm": true}})", shards));
  expect(story, "no move is staged", [&] {
    const std::optional<Move>& move = story.record(0).outgoing;
    return move && story.record(move->peer.value).incoming &&
           story.record(move->peer.value).incoming->id == move->id;
  });
  return *story.record(0).outgoing;
}

Slot key_in(Story& story, const Move& move) {
  return *std::ranges::find_if(story.clients.slots(), [&](Slot slot) { return move.slots.contains(slot); });
}

}  // namespace

// Another ballot of the source's is out when the copy ends. Its drop is then chosen unbeknown to it.
void a_source_hears_of_the_targets_addition_first() {
  Story story({.shards = 5, .spares = 3, .keys_per_shard = 20, .command_gap = 5ms});
  const Move move = stage_a_move(story, 6);
  const Slot moved = key_in(story, move);
  const NodeNumber source = story.primary(0);
  const NodeNumber target = story.primary(move.peer.value);
  const auto no_cargo = story.network.impair({source}, {target}, {kLinkPackets});

  Epoch release;
  bool released = false;
  story.filter = [&](NodeNumber from, NodeNumber to, std::string_view bytes) {
    const Message message = message_in(bytes);
    if (const auto* claim = std::get_if<Accept>(&message); claim && from == source && !release)
      release = claim->record.epoch;
    if (to != source) return true;
    if (const auto* answer = std::get_if<Accepted>(&message)) return released && answer->epoch == release;
    if (const auto* refusal = std::get_if<Reject>(&message)) return refusal->facts.records.empty();
    const auto* news = std::get_if<News>(&message);
    return !news || std::ranges::count(news->records, ShardId(0), &Record::shard) == 0;
  };
  story.process(story.candidate(0))->stop(true);
  expect(story, "no replica is released", [&] { return bool(release); });
  story.network.mend(no_cargo);
  const auto& copy = story.process(source)->data().replica();
  story.await("transferred", source);
  released = true;
  expect(story, "the release is not chosen", [&] { return copy.view()->epoch == release; });

  ask(story, story.candidate(2), "FAILOVER");  // The renewal that follows finds the drop.
  expect(story, "the source does not hear of the addition",
         [&] { return story.process(source)->agent().map().record(move.peer)->slots.contains(moved); });
  story.run_for(20ms);
  for (const NodeNumber node : {target, source}) story.clients.call(node, {moved, true});
  story.filter = {};
  story.heal();
}

// The voters have the drop, and the source hears neither that nor the news of it.
void a_source_waits_long_for_its_drop() {
  Story story({.shards = 5, .spares = 3, .keys_per_shard = 20, .command_gap = 5ms});
  const Move move = stage_a_move(story, 6);
  const NodeNumber source = story.primary(0);
  story.filter = [&](NodeNumber, NodeNumber to, std::string_view bytes) {
    const Message message = message_in(bytes);
    if (to != source) return true;
    if (const auto* refusal = std::get_if<Reject>(&message)) return refusal->facts.records.empty();
    const auto* news = std::get_if<News>(&message);
    return news ? news->records.empty() : !std::holds_alternative<Accepted>(message);
  };
  story.await("transferred", source);
  story.run_for(20ms);
  ask(story, story.candidate(2), "FAILOVER");
  story.run_for(5s);
  for (const NodeNumber node : {story.primary(move.peer.value), source})
    story.clients.call(node, {key_in(story, move), true});
  story.filter = {};
  story.heal();
}

namespace {

STORY(Moves, ARangeIsServedAgainIfItsDropGetsNoVotes) {
  Story story({.shards = 7, .spares = 3, .keys_per_shard = 30, .command_gap = 5ms});
  const Move move = stage_a_move(story, 8);
  const NodeNumber source = story.primary(0);
  for (const unsigned shard : {1, 2, 3, 4, 5}) story.kill(story.primary(shard));
  story.await("transferred", source);
  story.run_for(2s);
  EXPECT_EQ(story.clients.call(source, {key_in(story, move), true}), Outcome::kDone);
  story.heal();
}

STORY(Moves, SlowVotersAreNotTakenForAbsentOnes) {
  Story story({});
  story.network.impair(story.all(), story.all(),
                       {.packets = Story::kinds<Promise>(), .loss = 0, .least_delay = 1200ms});
  ask(story, 0, "RESHARD", R"({"shards": 2, "confirm": true})");
  const auto moving = [&] { return story.record(2).outgoing; };
  for (int range = 0; range < 3; ++range) {
    expect(story, "no move begins", [&] { return moving() && !moving()->dropped; });
    expect(story, "the move does not end", [&] { return !moving() || moving()->dropped; });
    ASSERT_TRUE(moving()) << "range " << range << " is abandoned";
  }
}

STORY(Moves, OneBadPathInTheTargetStopsNoRange) {
  Story story({});
  story.network.impair({story.primary(0)}, {story.candidate(0)}, {~kLinkPackets});
  ask(story, story.primary(1), "RESHARD", R"({"shards": 2, "confirm": true})");
  expect(story, "the resharding does not end", [&] { return story.records.newest().size() == 2; });
}

// The source's record lists so many ranges that it takes several datagrams.
STORY(Moves, OneBadPathInTheTargetStopsNoRangeOfScatteredSlots) {
  Story story({});
  story.network.impair({story.primary(0)}, {story.candidate(0)}, {~kLinkPackets});
  const Record before = story.record(0);
  SlotSet scattered;
  for (Slot slot = kSlotCount - 2000; slot < kSlotCount; slot += 2)
    scattered = scattered | SlotSet(slot, slot);
  const Map& map = story.process(story.primary(1))->agent().map();
  const Header header{.cluster = map.cluster,
                      .node = map.self().id,
                      .run = map.self().run,
                      .version = map.self().version,
                      .roll = map.roll().number,
                      .level = map.roll().level,
                      .highest_level = map.roll().level};
  for (const std::string& body : datagram_bodies(BeginMove{story.record(2).epoch, ShardId(0), scattered})) {
    story.send(*story.process(story.primary(1)),
               {story.machine(story.primary(2)).address,
                make_datagram(key_of(story.record(2).primary().node), encoded(header), body)});
  }
  ASSERT_TRUE(story.run_until([&] { return story.record(0).slots != before.slots; }, 20s, 100us));
  EXPECT_EQ(story.record(0).in_sync, before.in_sync);
}

STORY(Moves, ABlockedPathBetweenTwoPrimariesIsGoneRound) {
  for (const bool replica_too : {false, true}) {
    Story story({});
    story.network.impair({story.primary(2)}, {story.primary(0)}, {});
    if (replica_too) story.network.impair({story.primary(2)}, {story.candidate(0)}, {});
    ask(story, story.primary(1), "RESHARD", R"({"shards": 2, "confirm": true})");
    EXPECT_TRUE(story.run_until([&] { return story.records.newest().size() == 2; }, 60s)) << replica_too;
  }
}

STORY(Moves, SlotsStopMovingToAShardThatHasLostACopy) {
  Story story({.replicas = 1, .spares = 2});
  const NodeNumber witness = story.primary(0);
  const auto arrived = [&] { return story.records.newest().size() == 4 ? story.record(3).slots.size() : 0; };
  ask(story, witness, "RESHARD", R"({"shards": 4, "confirm": true})");
  ASSERT_TRUE(story.run_until([&] { return arrived() > 0; }, 30s, 100us));
  const NodeNumber lost = story.candidate(3);
  story.kill(lost);
  story.run_for(20s);
  EXPECT_LE(arrived(), kSlotCount / 8);
  EXPECT_NE(ask(story, witness, "STATUS").text.find("until a spare has joined"), std::string::npos);
  story.start(lost);
  EXPECT_TRUE(story.run_until([&] { return arrived() == kSlotCount / 4; }, 60s));
}

STORY(Moves, AShardThatLacksACopyGetsOneFromTheShardThatItAbsorbs) {
  Story story({.replicas = 1});
  story.kill(story.candidate(0));
  story.run_for(10s);
  ask(story, story.primary(1), "RESHARD", R"({"shards": 2, "confirm": true})");
  EXPECT_TRUE(story.run_until(
      [&] { return story.records.newest().size() == 2 && story.copies(0).size() == 2; }, 60s));
}

STORY(Moves, StatusNamesABlockedPathThatNothingCanGoRound) {
  Story story({.replicas = 0});
  const NodeNumber witness = story.primary(1);
  const auto named = [&] {
    return ask(story, witness, "STATUS").text.find("cannot move slots to shard 0") != std::string::npos;
  };
  const auto cut = story.network.impair({story.primary(2)}, {story.primary(0)}, {kLinkPackets});
  ask(story, witness, "RESHARD", R"({"shards": 2, "confirm": true})");
  story.run_for(20s);
  EXPECT_TRUE(named());
  story.network.mend(cut);
  EXPECT_TRUE(story.run_until([&] { return story.record(0).slots.size() > kSlotCount / 3 + 1; }, 10s));
  story.run_for(100ms);
  EXPECT_FALSE(named());
}

STORY(Moves, AReplicaThatIsSlowToSaveTheDropHoldsNoRangeUpForLong) {
  Story story({});
  const NodeNumber slow = story.candidate(0);
  story.drop<DropSaved>([&](NodeNumber from, NodeNumber, const auto&) { return from == slow; });
  story.network.impair({slow}, story.all(), {Story::kinds<RelayBatch>()}, true);
  const SlotSet before = story.record(0).slots;
  ask(story, story.primary(1), "RESHARD", R"({"shards": 2, "confirm": true})");
  EXPECT_TRUE(story.run_until([&] { return story.record(0).slots != before; }, 3s, 100us));
  EXPECT_EQ(std::ranges::count(story.copies(0), slow), 0);
  EXPECT_TRUE(story.run_until([&] { return story.records.newest().size() == 2; }, 60s));
}

STORY(Moves, AReplicaWithASlowDiskGoesBeforeTheRangeIsStopped) {
  for (const Duration sync : {1500ms, 2000ms, 3000ms}) {
    Plan plan = with_memory_acks({.keys_per_shard = 100});
    plan.storage.ring_bytes = 1 << 20;
    Story story(plan);
    const NodeNumber slow = story.candidate(0);
    story.set_disk(slow, DiskTrouble::kNone, sync);
    ask(story, story.primary(1), "RESHARD", R"({"shards": 2, "confirm": true})");
    EXPECT_LT(to_millis(story.clients.longest_outage(5s)), 1000) << to_millis(sync);
    EXPECT_EQ(story.records.newest().size(), 2);
    EXPECT_TRUE(story.run_until([&] { return std::ranges::count(story.copies(0), slow) == 1; }, 10s));
  }
}

STORY(Moves, AMoveThatIsStuckKeepsNoReplicaOut) {
  const Plan plan{.keys_per_shard = 20, .command_gap = 5ms};
  for (const Plan& each : {plan, with_memory_acks(plan)}) {
    Story story(each);
    story.run_for(2s);
    ask(story, 0, "RESHARD", R"({"shards": 2, "confirm": true})");
    expect(story, "no move is staged", [&] { return story.record(0).incoming.has_value(); });
    story.run_for(1ms);
    story.lose(story.copies(2), Loss::kPause);
    const NodeNumber replica = story.candidate(0);
    story.process(replica)->pause(Process::Part::kData);
    expect(story, "no replica is dropped", [&] { return !story.record(0).sidelined.empty(); });
    story.process(replica)->resume(Process::Part::kData);
    EXPECT_TRUE(story.run_until([&] { return story.copies(0).size() == 3; }, 5s));
    EXPECT_TRUE(story.record(0).incoming);
  }
}

STORY(Moves, ARangeThatIsBeingWrittenToMovesAtTheFirstTryThoughAllDisksAreSlow) {
  for (const Plan& plan : {Plan{.keys_per_shard = 100}, with_memory_acks({.keys_per_shard = 100})}) {
    Story story(plan);
    for (const NodeNumber node : story.all()) story.set_disk(node, DiskTrouble::kNone, 1600ms);
    story.run_for(10s);
    ask(story, 0, "RESHARD", R"({"shards": 2, "confirm": true})");
    const auto moving = [&] { return story.record(2).outgoing; };
    for (int range = 0; range < 8; ++range) {
      ASSERT_TRUE(story.run_until([&] { return moving() && !moving()->dropped; }, 60s));
      ASSERT_TRUE(story.run_until([&] { return !moving() || moving()->dropped; }, 60s));
      ASSERT_TRUE(moving()) << "range " << range << " is abandoned";
    }
  }
}

STORY(Moves, ANewShardThatDiesDuringItsFirstCopyIsFormedAgain) {
  Story story({.replicas = 0, .spares = 3});
  const Move move = stage_a_move(story, 4);
  story.kill(story.primary(move.peer.value));
  EXPECT_TRUE(
      story.run_until([&] { return goal_reached(story.process(story.primary(0))->agent().map()); }, 60s));
}

STORY(Moves, AShardThatDiesAfterItsLastDropStillRetires) {
  Story story({.shards = 5, .replicas = 0, .spares = 1});
  ask(story, 0, "RESHARD", R"({"shards": 4, "confirm": true})");
  expect(story, "the last range is not dropped", [&] { return story.record(4).slots.empty(); });
  story.kill(story.primary(4));
  EXPECT_TRUE(story.run_until([&] { return story.records.newest().size() == 4; }, 60s));
}

}  // namespace
}  // namespace quorate::sim
