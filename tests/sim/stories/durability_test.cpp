// What waits for disks, and who decides that.
#include <gtest/gtest.h>

#include "sim/hooks.h"
#include "sim/stories/story.h"

namespace quorate::sim {
namespace {

using replication::AckAfter;

Duration time_of(Story& story, const Command& command) {
  const Instant start = story.now();
  EXPECT_EQ(story.clients.call(story.primary(0), command), Outcome::kDone);
  return story.now() - start;
}

TEST(Durability, OnlyAReadOfAnUnsyncedKeyWaitsForTheDisks) {
  Story story({});
  story.clients.stop();
  story.run_for(1s);
  for (const NodeNumber node : story.copies(0)) story.set_disk(node, DiskTrouble::kNone, 100ms);
  const Slot written = story.key_of(0), other = written + 1;
  story.process(story.primary(0))->submit({written, true});
  story.run_for(1ms);
  EXPECT_LE(time_of(story, {other, false}), 2ms);
  EXPECT_GE(time_of(story, {written, false}), 10ms);
  EXPECT_LE(time_of(story, {written, false}), 2ms);
}

// Enough requests, from enough clients, for the primary to pace its rounds.
void keep_busy(Story& story, unsigned reads_per_write) {
  for (unsigned i = 0; i < 1000; ++i) {
    const bool write = i % (reads_per_write + 1) == 0;
    story.process(story.primary(0))->submit({Slot(story.key_of(0) + (write ? 0 : 1)), write});
    story.run_for(100us);
  }
}

TEST(Durability, AReadThatSharesAQuickSyncIsAnsweredThoughTheDiskThenHangs) {
  for (const unsigned victim : {0, 1, 2}) {
    Story story({.seed = 4, .latency = 30us, .sync_time = 100us});
    story.clients.stop();
    probes()["reads_share_a_sync"] = probes()["shared_sync_overdue"] = 0;
    keep_busy(story, 1);
    story.run_for(2ms);
    EXPECT_GT(probes()["reads_share_a_sync"], 100U);
    story.process(story.copies(0)[victim])->pause(Process::Part::kDisk);
    story.process(story.primary(0))->submit({story.key_of(0), true});
    EXPECT_LE(time_of(story, {Slot(story.key_of(0) + 1), false}), 2ms);
    story.run_for(2ms);
    EXPECT_EQ(probes()["shared_sync_overdue"], 1U);
  }
}

TEST(Durability, ReadsShareNoSyncIfItIsSlowOrWritesAreFew) {
  for (const auto& [sync_time, reads_per_write] : {std::pair(3000us, 1), {100us, 9}}) {
    Story story({.seed = 4, .latency = 30us, .sync_time = sync_time});
    story.clients.stop();
    keep_busy(story, reads_per_write);
    probes()["reads_share_a_sync"] = 0;
    keep_busy(story, reads_per_write);
    EXPECT_EQ(probes()["reads_share_a_sync"], 0U);
    EXPECT_LE(time_of(story, {story.key_of(0), true}), 2ms + 3 * sync_time);
  }
}

TEST(Durability, AHungDiskIsFoundThoughItsCopyAcknowledgesRounds) {
  for (const unsigned victim : {0, 1}) {
    Story story({.shards = 5});
    const NodeNumber node = story.copies(0)[victim];
    story.process(node)->pause(Process::Part::kDisk);
    story.run_for(100ms);
    EXPECT_TRUE(story.clients.await_writes(story.now(), 6s));
    EXPECT_EQ(std::ranges::count(story.copies(0), node), 0);
    EXPECT_EQ(story.events("fail"), 0U);
  }
}

TEST(Durability, AShardStopsSyncingOnlyIfAllItsNodesAskForThat) {
  Story story({});
  const Nodes copies = story.copies(0);
  const auto ask = [&](NodeNumber node, AckAfter rule) {
    story.ask_for(node, rule);
    story.run_for(1s);
    return story.record(0).ack_after;
  };
  EXPECT_EQ(ask(copies[0], AckAfter::kMemory), AckAfter::kDisk);
  EXPECT_EQ(ask(copies[1], AckAfter::kMemory), AckAfter::kDisk);
  story.kill(copies[2]);
  story.run_for(2s);
  EXPECT_EQ(story.record(0).ack_after, AckAfter::kDisk) << "losing a copy must not weaken a shard";
  story.heal();
  EXPECT_EQ(ask(copies[2], AckAfter::kMemory), AckAfter::kMemory);
  EXPECT_EQ(ask(copies[1], AckAfter::kDisk), AckAfter::kDisk);

  for (const NodeNumber node : copies) story.cut_power(node);
  story.heal();
}

TEST(Durability, AnIdleShardIsSafeFromAPowerCutMomentsAfterItGoesBackToDisk) {
  Story story(with_memory_acks({.shards = 5}));
  const Nodes copies = story.copies(0);
  story.clients.stop();
  story.run_for(1s);
  story.ask_for(copies[0], AckAfter::kDisk);
  ASSERT_TRUE(story.run_until([&] { return story.record(0).ack_after == AckAfter::kDisk; }, 1s, 1ms));
  story.run_for(20ms);
  for (const NodeNumber node : copies) story.cut_power(node);
  story.heal();
}

TEST(Durability, ReadsGoOnWhileWritesWaitForEveryDisk) {
  Story story({.shards = 5});
  story.clients.stop();
  story.run_for(1s);
  for (const NodeNumber node : story.copies(0)) story.process(node)->pause(Process::Part::kLog);
  for (int i = 0; i < 20; ++i) {
    story.process(story.primary(0))->submit({story.key_of(0), true});
    story.run_for(1ms);
  }
  story.run_for(800ms);
  EXPECT_LE(time_of(story, {static_cast<Slot>(story.key_of(0) + 1), false}), 2ms);
}

}  // namespace
}  // namespace quorate::sim
