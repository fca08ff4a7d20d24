#include "sessions/session_table.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

namespace quorate::sessions {
namespace {

using enum SessionTable::Verdict;

void run(SessionTable& table, const Tag& tag, std::string reply = "+OK\r\n") {
  ASSERT_EQ(table.judge(tag).verdict, kRun);
  table.store(tag.session, tag.floor, tag.stamp, {tag.sequence, tag.slot, false, std::move(reply)});
}

Tag tag(Sequence sequence, Sequence floor = 1, SessionId session = 7) {
  return {.session = session, .sequence = sequence, .floor = floor, .stamp = 1000 + sequence, .slot = 3};
}

TEST(Tag, SurvivesEncoding) {
  const Tag decoded = Tag::decode(Tag{1, 2, 3, 4, 5, 6}.encoded().data());
  EXPECT_THAT(decoded, testing::FieldsAre(1, 2, 3, 4, 5, 6));
}

TEST(SessionTable, RepliesMayBeStoredInAnyOrder) {
  SessionTable table;
  for (const Sequence sequence : {5, 2, 9, 3}) run(table, tag(sequence), std::to_string(sequence));
  for (const Sequence sequence : {2, 3, 5, 9})
    EXPECT_EQ(table.judge(tag(sequence)).reply->bytes, std::to_string(sequence));
  EXPECT_EQ(table.judge(tag(4)).verdict, kRun);
}

TEST(SessionTable, MemoryFollowsTheRequestsInFlight) {
  SessionTable table;
  run(table, tag(1));
  const std::size_t one = table.bytes();
  for (Sequence sequence = 2; sequence < 10000; ++sequence) run(table, tag(sequence, sequence - 1));
  EXPECT_EQ(table.bytes(), 2 * one);
  EXPECT_EQ(table.judge(tag(1)).verdict, kSettled);
}

TEST(SessionTable, AnIdleSessionIsForgottenAndItsRequestsNeverRunAgain) {
  SessionTable table;
  run(table, tag(1));
  run(table, tag(1, 1, 8));
  EXPECT_THAT(table.sweep(1), testing::IsEmpty());
  run(table, tag(2, 2, 8));
  EXPECT_THAT(table.sweep(1), testing::ElementsAre(7));
  table.forget(7, 1001);
  EXPECT_EQ(table.judge(tag(1)).verdict, kForgotten);
  EXPECT_EQ(table.judge(tag(2, 2, 8)).verdict, kRepeat);
  run(table, tag(2));
  EXPECT_EQ(table.judge(tag(1)).verdict, kForgotten);
}

TEST(SessionTable, AnotherShardsForgettingSparesASessionThatIsActiveHere) {
  SessionTable table;
  run(table, tag(9));
  table.forget(7, 1001);
  EXPECT_EQ(table.judge(tag(9)).verdict, kRepeat);
}

TEST(SessionTable, ASessionServesOnlyItsOwnUser) {
  SessionTable table;
  table.store(7, 1, 1001, {1, 3, false, "secret"}, "trips");
  EXPECT_EQ(table.judge(tag(1), "trips").verdict, kRepeat);
  EXPECT_EQ(table.judge(tag(1), "other").verdict, kForeign);
  EXPECT_EQ(table.judge(tag(2), "other").verdict, kForeign);
  table.store(7, 1, 1001, {}, "other");  // As from another shard's table.
  for (const char* user : {"trips", "other"}) EXPECT_EQ(table.judge(tag(1), user).verdict, kForeign);
}

TEST(SessionTable, AStrayReplyStaysWhenItsSlotLeaves) {
  SessionTable table;
  table.store(7, 1, 1001, {1, 3, true, ":1\r\n"});
  table.drop_slot(3);
  EXPECT_EQ(table.judge(tag(1)).verdict, kRepeat);
  EXPECT_EQ(table.judge(tag(2)).verdict, kRun);
}

TEST(SessionTable, AFullTableRunsOnlyEachSessionsOldestAndThenForgetsTheLargest) {
  SessionTable table({.sessions = 2, .bytes = 1000});
  run(table, tag(2), std::string(1000, 'x'));
  EXPECT_EQ(table.judge(tag(3)).verdict, kFull);
  run(table, tag(1));
  run(table, tag(1, 1, 8), std::string(1500, 'x'));
  EXPECT_EQ(table.judge(tag(3, 3)).verdict, kFull);
  EXPECT_THAT(table.sweep(30), testing::ElementsAre(8));
  table.forget(8, 1001);
  run(table, tag(3, 3));
  run(table, tag(4, 4, 8));
  EXPECT_EQ(table.judge(tag(5, 5, 9)).verdict, kFull);
}

TEST(SessionTable, ALowerAllowanceForgetsNothingAndLetsTheOldestFreeTheRest) {
  SessionTable table;
  run(table, tag(2), std::string(1000, 'x'));
  table.allow(100);
  EXPECT_THAT(table.sweep(30), testing::IsEmpty());
  table.allow(table.bytes() - 1);
  EXPECT_EQ(table.judge(tag(3)).verdict, kFull);
  EXPECT_EQ(table.judge(tag(2)).verdict, kRepeat);
  EXPECT_EQ(table.judge(tag(1)).verdict, kRun);
}

TEST(SessionTable, AUserWhoFillsItLeavesRoomForOthersAndLosesItsOwnSessions) {
  SessionTable table({.sessions = 16, .bytes = 8000});
  for (SessionId id = 100; id < 116; ++id)
    table.store(id, 1, 1001, {1, 3, false, std::string(1000, 'x')}, "hog");
  EXPECT_EQ(table.judge(tag(1), "hog").verdict, kFull);
  EXPECT_EQ(table.judge(tag(2, 1, 100), "hog").verdict, kFull);
  ASSERT_EQ(table.judge(tag(2), "trips").verdict, kRun);
  table.store(7, 1, 1002, {2, 3, false, std::string(2000, 'x')}, "trips");
  EXPECT_EQ(table.judge(tag(3), "trips").verdict, kFull);
  EXPECT_THAT(table.sweep(30), testing::ElementsAre(100));
  table.store(7, 3, 1002, {}, "trips");
  EXPECT_EQ(table.judge(tag(4, 3), "trips").verdict, kRun);
}

}  // namespace
}  // namespace quorate::sessions
