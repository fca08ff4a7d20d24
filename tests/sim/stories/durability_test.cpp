// What waits for disks, and who decides that.
#include <gtest/gtest.h>

#include <nlohmann/json.hpp>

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

TEST(Durability, AFollowerMaySleepThroughItsSyncOnlyWhileMostClientsRead) {
  for (const unsigned reads_per_write : {1, 9}) {
    Story story({.seed = 4, .latency = 30us, .sync_time = 400us});  // This seed paces its rounds.
    story.clients.stop();
    const NodeNumber primary = story.primary(0), follower = story.candidate(0);
    const Slot written = story.key_of(0), other = written + 1;
    unsigned rests = 0;
    for (unsigned i = 0; i < 1000; ++i) {
      const bool write = i % (reads_per_write + 1) == 0;
      story.process(primary)->submit({write ? written : other, write});
      story.run_for(100us);
      const replication::Rest rest = story.process(follower)->data().replica().rest();
      rests += rest.awaited ? 1 : 0;
      EXPECT_LE(rest.until, story.process(follower)->clock().now() + 2ms);
    }
    EXPECT_EQ(rests > 0, reads_per_write == 9);
    for (const NodeNumber node : story.copies(0)) story.set_disk(node, DiskTrouble::kNone, 100ms);
    story.process(primary)->submit({written, true});
    story.run_for(1ms);
    EXPECT_LE(time_of(story, {other, false}), 2ms);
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

TEST(Durability, TheStatusSaysDiskOnlyOnceAPowerCutNeedsNoOperator) {
  for (const unsigned slow : {0, 2}) {
    Story story(with_memory_acks({.shards = 5}));
    const Nodes copies = story.copies(0);
    const auto reported = [&] {
      return nlohmann::json::parse(ask(story, story.primary(1), "STATUS").text)["shards"][0]["ack_after"];
    };
    story.clients.stop();
    story.run_for(1s);
    story.process(copies[slow])->pause(Process::Part::kLog);
    story.ask_for(copies[0], AckAfter::kDisk);
    story.run_for(300ms);
    ASSERT_EQ(story.record(0).ack_after, AckAfter::kDisk);
    ASSERT_EQ(story.copies(0), copies);
    EXPECT_EQ(reported(), "memory");
    story.process(copies[slow])->resume(Process::Part::kLog);
    for (const Instant limit = story.now() + 1s; reported() != "disk"; story.run_for(100us))
      ASSERT_LT(story.now(), limit);
    for (const NodeNumber node : copies) story.cut_power(node);
    story.heal();
  }
}

TEST(Durability, ALonePrimaryWhoseDiskHangsAnswersAllThatWaitsForIt) {
  Story story({.shards = 5, .replicas = 0});
  story.clients.stop();
  story.run_for(1s);
  const NodeNumber node = story.primary(0);
  const auto outcome_of = [&](bool write) {
    std::optional<Outcome> outcome;
    story.process(node)->submit(
        {.slot = story.key_of(0), .write = write, .reply = [&](Outcome came) { outcome = came; }});
    story.run_until([&] { return outcome.has_value(); }, 7s, 10ms);
    return outcome;
  };
  story.process(node)->pause(Process::Part::kDisk);
  ASSERT_EQ(outcome_of(true), Outcome::kInDoubt);
  ASSERT_EQ(outcome_of(false), Outcome::kRefused);
  ASSERT_EQ(outcome_of(true), Outcome::kRefused);
  EXPECT_LE(time_of(story, {static_cast<Slot>(story.key_of(0) + 1), false}), 2ms);
  story.process(node)->resume(Process::Part::kDisk);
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
