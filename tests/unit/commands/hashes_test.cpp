#include "unit/commands/fixture.h"

namespace quorate::commands {
namespace {

using HashTest = CommandTest;

TEST_F(HashTest, ARepeatedFieldCountsOnceAndKeepsItsLastValue) {
  EXPECT_EQ(run("hset h a 1 b 2 a 3"), "2");
  EXPECT_EQ(run("hgetall h"), R"(["a", "3", "b", "2"])");
  EXPECT_EQ(run("hdel h a a b c"), "2");
  EXPECT_EQ(run("exists h"), "0");
}

TEST_F(HashTest, OutgrowingThePackedFormKeepsFieldsAndDeadline) {
  run("hset h small 1");
  run("expire h 10");
  run_args({"hset", "h", "large", std::string(256, 'x')});
  EXPECT_EQ(run("object encoding h"), R"("hashtable")");
  EXPECT_EQ(run("hincrby h small 1"), "2");
  EXPECT_EQ(run("ttl h"), "10");
}

TEST_F(HashTest, FieldsExpireOneByOneAndTakeTheKeyWithTheLast) {
  run("hsetex h px 10 fields 2 a 1 b 2");
  EXPECT_EQ(run("hpexpire h 20 gt fields 2 b c"), "[1, -2]");
  advance(11);
  EXPECT_EQ(run("hgetall h"), R"(["b", "2"])");
  EXPECT_EQ(follower.digest(), db.digest());
  advance(10);
  EXPECT_EQ(run("type h"), "none");
}

TEST_F(HashTest, SettingAFieldClearsItsDeadlineButCountingDoesNot) {
  run("hsetex h ex 10 fields 4 a 1 b 1 c 1 d 1");
  run("hset h a 2");
  run("hincrby h b 1");
  run("hsetex h keepttl fields 1 c 2");
  EXPECT_EQ(run("hgetex h persist fields 1 d"), R"(["1"])");
  EXPECT_EQ(run("httl h fields 4 a b c d"), "[-1, 10, 10, -1]");
}

TEST_F(HashTest, FieldDeadlinesSurviveRenameAndCopy) {
  run("hsetex {a}1 px 10 fields 1 f v");
  run("copy {a}1 {a}2");
  run("rename {a}1 {a}3");
  advance(11);
  EXPECT_EQ(run("exists {a}2 {a}3"), "0");
}

TEST_F(HashTest, ConditionsOnFieldsHoldForAllOrNothingIsSet) {
  run("hset h a 1");
  EXPECT_EQ(run("hsetex h fnx fields 2 b 2 a 2"), "0");
  EXPECT_EQ(run("hsetex h fxx fields 2 a 2 b 2"), "0");
  EXPECT_EQ(run("hgetdel h fields 2 a b"), R"(["1", nil])");
  EXPECT_EQ(run("exists h"), "0");
}

}  // namespace
}  // namespace quorate::commands
