// A primary whose own loop stalls again and again, as under slow reads, still notices that others do not
// answer.
#include "sim/stories/story.h"

namespace quorate::sim {
namespace {

// Stalls the node's data thread for a quarter of a second after each `pause`, until `done`. False if that
// takes too long.
bool stall_until(Story& story, NodeNumber node, const std::function<bool()>& done, Duration limit,
                 Duration pause = 250ms) {
  for (const Instant end = story.now() + limit; story.now() < end;) {
    story.process(node)->pause(Process::Part::kData);
    story.run_for(250ms);
    story.process(node)->resume(Process::Part::kData);
    if (story.run_until(done, pause, 1ms)) return true;
  }
  return false;
}

STORY(Stalls, DoNotHideAHungDisk) {
  for (const unsigned rank : {0, 1}) {
    Story story({.replicas = 1, .command_gap = 5ms});
    const Nodes copies = story.copies(0);
    story.process(copies[rank])->pause(Process::Part::kLog);
    const auto out = [&] { return std::ranges::count(story.copies(0), copies[rank]) == 0; };
    EXPECT_TRUE(stall_until(story, copies[0], out, 15s)) << rank;
    story.process(copies[rank])->resume(Process::Part::kLog);
    story.heal();
  }
}

STORY(Stalls, WithHardlyAPauseDoNotHideAReplicasHungDisk) {
  Story story({.command_gap = 5ms});
  const Nodes copies = story.copies(0);
  story.process(copies[1])->pause(Process::Part::kLog);
  const auto out = [&] { return std::ranges::count(story.copies(0), copies[1]) == 0; };
  EXPECT_TRUE(stall_until(story, copies[0], out, 5s, 2ms));
  story.process(copies[1])->resume(Process::Part::kLog);
  story.heal();
}

STORY(Stalls, WithHardlyAPauseDoNotHideThePrimarysHungDisk) {
  Story story({.command_gap = 5ms});
  const NodeNumber hung = story.primary(0);
  story.process(hung)->pause(Process::Part::kLog);
  const auto replaced = [&] { return story.primary(0) != hung; };
  EXPECT_TRUE(stall_until(story, hung, replaced, 5s, 2ms));
  story.process(hung)->resume(Process::Part::kLog);
  story.heal();
}

STORY(Stalls, OfAMovesTargetAreNotBlamedOnItsReplicasDisk) {
  Story story(with_memory_acks({}));
  const Nodes copies = story.copies(0);
  story.process(copies[2])->pause(Process::Part::kLog);
  ask(story, 0, "RESHARD", R"({"shards": 2, "confirm": true})");
  ASSERT_TRUE(story.run_until([&] { return story.record(0).incoming.has_value(); }, 10s, 10us));
  story.run_for(50ms);
  story.process(copies[0])->pause(Process::Part::kData);
  story.run_for(1s);
  story.process(copies[0])->resume(Process::Part::kData);
  story.run_for(100ms);
  EXPECT_EQ(story.copies(0), copies);
  story.process(copies[2])->resume(Process::Part::kLog);
  story.heal();
}

STORY(Stalls, DoNotKeepAMoveWaitingForASilentTarget) {
  Story story({.spares = 3, .keys_per_shard = 20, .command_gap = 5ms});
  ask(story, 0, "RESHARD", R"({"shards": 4, "confirm": true})");
  ASSERT_TRUE(story.run_until([&] { return story.record(0).outgoing.has_value(); }, 10s, 10us));
  const cluster::Move move = *story.record(0).outgoing;
  const NodeNumber target = story.primary(move.peer.value);
  story.process(target)->pause(Process::Part::kData);
  const auto ended = [&] { return !story.record(0).outgoing || story.record(0).outgoing->id != move.id; };
  EXPECT_TRUE(stall_until(story, story.primary(0), ended, 8s));
  story.process(target)->resume(Process::Part::kData);
  story.heal();
}

}  // namespace
}  // namespace quorate::sim
