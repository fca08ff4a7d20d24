// What comparing replies with another server cannot check: waiting, time and chance.
#include <set>

#include "unit/commands/fixture.h"

namespace quorate::commands {
namespace {

using CollectionTest = CommandTest;
using ::testing::HasSubstr;
using ::testing::StartsWith;

TEST_F(CollectionTest, WaitingPopsAreServedInOrderOfArrival) {
  Client& early = client();
  Client& late = client();
  EXPECT_EQ(early.run("blpop {q}a {q}b 0"), "");
  EXPECT_EQ(late.run("blmpop 0 1 {q}b right count 5"), "");
  EXPECT_EQ(run("rpush {q}b 1 2 3"), "3");
  EXPECT_EQ(early.take_reply(), R"(["{q}b", "1"])");
  EXPECT_EQ(late.take_reply(), R"(["{q}b", ["3", "2"]])");
  EXPECT_EQ(run("exists {q}b"), "0");
}

TEST_F(CollectionTest, AWaitingMoveWakesTheNextWaiter) {
  Client& mover = client();
  Client& taker = client();
  EXPECT_EQ(mover.run("blmove {q}a {q}b left left 0"), "");
  EXPECT_EQ(taker.run("brpop {q}b 0"), "");
  run("lpush {q}a job");
  EXPECT_EQ(mover.take_reply(), R"("job")");
  EXPECT_EQ(taker.take_reply(), R"(["{q}b", "job"])");
}

TEST_F(CollectionTest, AWaitOutlastsAnotherTypeAndEndsAtItsTimeout) {
  Client& waiter = client();
  EXPECT_EQ(waiter.run("bzpopmin z 1.5"), "");
  run("rpush z x");
  advance(1400);
  EXPECT_EQ(waiter.take_reply(), "");
  run("del z");
  advance(200);
  EXPECT_EQ(waiter.take_reply(), "nil");
  EXPECT_EQ(waiter.run("bzpopmax z 0"), "");
  run("zadd z 1 a 2 b");
  EXPECT_EQ(waiter.take_reply(), R"(["z", "b", "2"])");
}

TEST_F(CollectionTest, AWaitingReadStartsWhereTheStreamEnded) {
  run("xadd s 1-1 f old");
  Client& reader = client();
  EXPECT_EQ(reader.run("xread block 0 streams s $"), "");
  run("xadd s 2-1 f new");
  EXPECT_EQ(reader.take_reply(), R"([["s", [["2-1", ["f", "new"]]]]])");
}

TEST_F(CollectionTest, OneOfAGroupsWaitersGetsAnEntryAndTheRestLearnOfItsEnd) {
  run("xgroup create s g $ mkstream");
  Client& one = client();
  Client& two = client();
  EXPECT_EQ(one.run("xreadgroup group g one block 0 streams s >"), "");
  EXPECT_EQ(two.run("xreadgroup group g two block 0 streams s >"), "");
  advance(5000);
  run("xadd s 1-1 f v");
  EXPECT_EQ(one.take_reply(), R"([["s", [["1-1", ["f", "v"]]]]])");
  EXPECT_EQ(two.take_reply(), "");
  run("xgroup destroy s g");
  EXPECT_THAT(two.take_reply(), StartsWith("-NOGROUP"));
}

TEST_F(CollectionTest, OnlyIdleEntriesAreClaimed) {
  run("xgroup create s g $ mkstream");
  for (const char* add : {"xadd s 1-1 f v", "xadd s 2-1 f v", "xadd s 3-1 f v"}) {
    run(add);
    run("xreadgroup group g slow streams s >");
    advance(100);
  }
  run("xdel s 1-1");
  EXPECT_EQ(run("xpending s g idle 150 - + 10"), R"([["1-1", "slow", 300, 1], ["2-1", "slow", 200, 1]])");
  EXPECT_EQ(run("xautoclaim s g quick 150 0"), R"(["0-0", [["2-1", ["f", "v"]]], ["1-1"]])");
  EXPECT_EQ(run("xclaim s g quick 150 3-1"), "[]");
  advance(7);
  EXPECT_EQ(run("xpending s g - + 10"), R"([["2-1", "quick", 7, 2], ["3-1", "slow", 107, 1]])");
  EXPECT_THAT(run("xinfo consumers s g"), HasSubstr(R"("slow", "pending", 1, "idle", 107, "inactive", 107)"));
}

TEST_F(CollectionTest, StreamIdsRiseWhenTheClockIsBehind) {
  EXPECT_EQ(run("xadd s * f v"), R"("1800000000000-0")");
  run("xadd s 1900000000000-5 f v");
  EXPECT_EQ(run("xadd s * f v"), R"("1900000000000-6")");
}

TEST_F(CollectionTest, SamplesAreDistinctAndReachEveryMember) {
  for (const int size : {20, 200}) {
    for (int i = 0; i < size; ++i) run("sadd s " + std::to_string(i));
    for (const std::size_t count : {5, 15}) {
      std::set<std::string> ever;
      for (int draw = 0; draw < 1000; ++draw) {
        std::set<std::string> sample;
        for (const auto& member : reply_to({"srandmember", "s", std::to_string(count)}).elements) {
          sample.insert(member.describe());
        }
        ASSERT_EQ(sample.size(), count);
        ever.merge(sample);
      }
      EXPECT_EQ(std::ssize(ever), size);
    }
  }
}

TEST_F(CollectionTest, AResultMayReplaceItsOwnInput) {
  run("zadd {k}z 1 a 2 b");
  run("sadd {k}s b c");
  EXPECT_EQ(run("zunionstore {k}z 2 {k}z {k}s weights 2 10"), "3");
  EXPECT_EQ(run("zrange {k}z 0 -1 withscores"), R"(["a", "2", "c", "10", "b", "14"])");
  EXPECT_EQ(run("sinterstore {k}s {k}s {k}s"), "2");
  EXPECT_EQ(run("smembers {k}s"), R"(["b", "c"])");
}

TEST_F(CommandTest, AGroupCannotHaveReadMoreEntriesThanWereAdded) {
  for (int i = 1; i <= 8; ++i) run("xadd s " + std::to_string(i) + " f v");
  run("xgroup create s g 0 entriesread 100");
  EXPECT_THAT(run("xinfo groups s"), ::testing::EndsWith(R"("entries-read", 8, "lag", 8]])"));
  run("xgroup destroy s g");
  run("xgroup create s g $ entriesread 100");
  EXPECT_THAT(run("xinfo groups s"), ::testing::EndsWith(R"("entries-read", 8, "lag", 0]])"));
  run("xgroup setid s g $ entriesread 100");
  EXPECT_THAT(run("xinfo groups s"), ::testing::EndsWith(R"("entries-read", 8, "lag", 0]])"));
  run("xtrim s maxlen 2");
  run("xsetid s 8 entriesadded 2");
  EXPECT_THAT(run("xinfo groups s"), ::testing::EndsWith(R"("lag", 0]])"));
}

TEST_F(CommandTest, ASampleThatCannotFitAReplyIsRefusedBeforeItIsDrawn) {
  executor.options().max_reply_bytes = 1 << 20;
  run("hset h f v");
  run("sadd s m");
  run("zadd z 1 m");
  for (const char* line :
       {"hrandfield h -2147483648", "srandmember s -160000", "zrandmember z -100000 withscores"})
    EXPECT_THAT(run(line), ::testing::StartsWith("-ERR The reply would exceed")) << line;
  EXPECT_EQ(reply_to({"srandmember", "s", "-140000"}).elements.size(), 140000);
}

}  // namespace
}  // namespace quorate::commands
