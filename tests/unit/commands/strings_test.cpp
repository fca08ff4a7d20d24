#include "unit/commands/fixture.h"

namespace quorate::commands {
namespace {

using ::testing::StartsWith;
using StringTest = CommandTest;

TEST_F(StringTest, AFareHoldIsWonOnceUntilItExpires) {
  EXPECT_EQ(run("set hold first nx get px 500"), "nil");
  EXPECT_EQ(run("set hold second nx get px 500"), R"("first")");
  EXPECT_EQ(last_entries, "");
  advance(501);
  EXPECT_EQ(run("set hold second nx get px 500"), "nil");
  EXPECT_EQ(run("delifeq hold first"), "0");
  EXPECT_EQ(run("set hold third ifeq second keepttl"), "OK");
  EXPECT_EQ(run("pttl hold"), "500");
  EXPECT_EQ(run("delifeq hold third"), "1");
}

TEST_F(StringTest, ARefusedWriteChangesNothing) {
  run("set k 9223372036854775807");
  run("hset {k}h f v");
  for (const char* line :
       {"set k v ex 0", "set k v ex 1 px 1", "set k v nx xx", "set k v ex 9223372036854775807", "incr k",
        "incrbyfloat k inf", "setrange k 536870912 x", "set {k}h v get", "append {k}h v", "msetex 2 k v",
        "getex k ex -1"}) {
    EXPECT_THAT(run(line), StartsWith("-")) << line;
    EXPECT_EQ(last_entries, "") << line;
  }
}

TEST_F(StringTest, ChangesInPlaceKeepTheDeadline) {
  run("set k 1 px 100");
  for (const char* line :
       {"incrby k 5", "incrbyfloat k 0.5", "append k 0", "setbit k 100 1", "setrange k 100000 x"}) {
    run(line);
    EXPECT_EQ(run("pttl k"), "100") << line;
  }
  EXPECT_EQ(run("getrange k 0 3"), R"("6.50")");
  EXPECT_EQ(run("strlen k"), "100001");
  run("getset k plain");
  EXPECT_EQ(run("pttl k"), "-1");
}

TEST_F(StringTest, ADeadlineInThePastDeletes) {
  run("mset {a}1 x {a}2 y");
  EXPECT_EQ(run("set {a}1 z pxat 1"), "OK");
  EXPECT_EQ(run("getex {a}2 exat 1"), R"("y")");
  EXPECT_EQ(run("dbsize"), "0");
}

TEST_F(StringTest, SeveralKeysAreSetTogetherOrNotAtAll) {
  EXPECT_EQ(run("msetex 2 {a}1 x {a}2 y nx ex 10"), "1");
  EXPECT_EQ(run("msetnx {a}3 z {a}2 z"), "0");
  EXPECT_EQ(run("mget {a}1 {a}2 {a}3"), R"(["x", "y", nil])");
  EXPECT_EQ(run("ttl {a}2"), "10");
  EXPECT_THAT(run("msetex 2 a x b y"), StartsWith("-CROSSSLOT"));
}

TEST_F(StringTest, LcsFindsMatchesAndRefusesHugeInputs) {
  run("mset {a}1 harbour-road {a}2 arbor-lane");
  EXPECT_EQ(run("lcs {a}1 {a}2"), R"("arbor-a")");
  EXPECT_EQ(run("lcs {a}1 {a}2 idx minmatchlen 3"), R"(["matches", [[[1, 4], [0, 3]]], "len", 7])");
  run("setrange {a}1 20000 x");
  EXPECT_THAT(run("lcs {a}1 {a}1"), StartsWith("-ERR Insufficient memory"));
}

TEST_F(StringTest, BitsAreCountedFoundAndSaturated) {
  run("setbit b 200 1");
  EXPECT_EQ(run("bitpos b 1"), "200");
  EXPECT_EQ(run("bitfield b overflow sat incrby u4 #0 99 overflow fail incrby i4 4 8"), "[15, nil]");
  EXPECT_EQ(run("bitcount b 2 200 bit"), "3");
  EXPECT_EQ(run("bitop not {b}2 b"), "26");
  EXPECT_EQ(run("bitcount {b}2"), "203");
}

TEST_F(CommandTest, ADamagedSketchGetsAnAnswerOrAnError) {
  Random random(3);
  for (int i = 0; i < 600; ++i) run("pfadd {h}good " + std::to_string(i));
  const std::string good = reply_to({"get", "{h}good"}).text;
  int refused = 0;
  for (int round = 0; round < 3000; ++round) {
    std::string bad = good.substr(0, round % 3 == 0 ? random.below(good.size()) + 1 : good.size());
    bad[random.below(bad.size())] = static_cast<char>(random.below(256));
    run_args({"set", "{h}bad", bad});
    for (const char* line : {"pfadd {h}bad a b c d e f", "pfcount {h}bad", "pfmerge {h}bad {h}good"}) {
      const std::string reply = run(line);
      ASSERT_THAT(reply, ::testing::MatchesRegex("[0-9]+|OK|-(INVALIDOBJ|WRONGTYPE) .*"));
      refused += reply.starts_with('-');
    }
  }
  EXPECT_GT(refused, 1000);
}

}  // namespace
}  // namespace quorate::commands
