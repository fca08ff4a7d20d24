#include <set>

#include "unit/commands/fixture.h"

namespace quorate::commands {
namespace {

using ::testing::HasSubstr;
using ::testing::StartsWith;
using KeyTest = CommandTest;

TEST_F(KeyTest, NoCommandShowsAnExpiredKey) {
  run("set k v px 10");
  advance(11);
  EXPECT_EQ(run("keys *"), "[]");
  EXPECT_EQ(run("keys k"), "[]");
  EXPECT_EQ(run("scan 0"), R"(["0", []])");
  EXPECT_EQ(run("randomkey"), "nil");
  EXPECT_EQ(run("rename k {k}2"), "-ERR no such key");
}

TEST_F(KeyTest, ExpiryObeysItsConditions) {
  run("set k v");
  EXPECT_EQ(run("expire k 10 gt"), "0");
  EXPECT_EQ(run("expire k 10 lt"), "1");
  EXPECT_EQ(run("expire k 20 nx"), "0");
  EXPECT_EQ(run("pexpireat k 9223372036854775807 xx gt"), "1");
  EXPECT_EQ(run("pexpiretime k"), "9223372036854775807");
  EXPECT_EQ(run("pexpireat k 0"), "1");
  EXPECT_EQ(run("exists k"), "0");
}

TEST_F(KeyTest, ACopyIsIndependentAndARenameKeepsTheDeadline) {
  run("rpush {a}list x y");
  run("expire {a}list 10");
  EXPECT_EQ(run("copy {a}list {a}copy"), "1");
  run("rpush {a}list z");
  EXPECT_EQ(run("renamenx {a}copy {a}list"), "0");
  EXPECT_EQ(run("rename {a}copy {a}list"), "OK");
  EXPECT_EQ(run("lrange {a}list 0 -1"), R"(["x", "y"])");
  EXPECT_EQ(run("ttl {a}list"), "10");
  EXPECT_EQ(run("dbsize"), "1");
}

TEST_F(KeyTest, ScanFindsEveryKeyThatStaysWhileOthersComeAndGo) {
  for (int i = 0; i < 3000; ++i)
    run_args({"set", (i % 2 == 0 ? "{a}stay" : "stay") + std::to_string(i), "v"});
  std::set<std::string> seen;
  std::string cursor = "0";
  int round = 0;
  do {
    const resp::Reply reply = reply_to({"scan", cursor, "match", "*stay*", "count", "10"});
    cursor = reply.elements[0].text;
    for (const resp::Reply& key : reply.elements[1].elements) seen.insert(key.text);
    for (int i = 0; i < 5000; ++i) run((round % 2 == 0 ? "incr {a}" : "del {a}") + std::to_string(i));
    ++round;
  } while (cursor != "0");
  EXPECT_EQ(seen.size(), 3000U);
}

TEST_F(KeyTest, RestoreRefusesADamagedPayload) {
  run("hset k f v");
  std::string payload = reply_to({"dump", "k"}).text;
  EXPECT_THAT(run_args({"restore", "k", "0", payload}), StartsWith("-BUSYKEY"));
  EXPECT_EQ(run_args({"restore", "other", "50", payload}), "OK");
  EXPECT_EQ(run("pttl other"), "50");
  payload[5] ^= 1;
  EXPECT_THAT(run_args({"restore", "k", "0", payload, "replace"}), HasSubstr("checksum"));
  EXPECT_EQ(run("hget k f"), R"("v")");
}

TEST_F(KeyTest, SortFollowsPatternsOnlyInItsSlotAndWithinTheUsersRights) {
  run("sadd {a}ids 1 2 3");
  run("mset {a}w1 30 {a}w2 20 {a}w3 10");
  run("hset {a}h2 name two");
  EXPECT_EQ(run("sort {a}ids by {a}w* get # get {a}h*->name limit 0 2"), R"(["3", nil, "2", "two"])");
  EXPECT_THAT(run("sort {a}ids by w*"), HasSubstr("different slots"));
  executor.load_users("", "user narrow on nopass ~{a}ids +@all");
  ASSERT_EQ(run("auth narrow any"), "OK");
  EXPECT_THAT(run("sort {a}ids get {a}w*"), HasSubstr("ACL"));
  EXPECT_THAT(run("sort {a}ids store {a}w1"), StartsWith("-NOPERM"));
}

TEST_F(KeyTest, AScanIsRefusedOnceSlotsAheadOfItHaveLeft) {
  for (int i = 0; i < 1000; ++i) run("incr " + std::to_string(i));
  const std::string cursor = reply_to({"scan", "0", "count", "500"}).elements[0].text;
  serve(Tenure(1), SlotSet(100, kSlotCount - 1));
  EXPECT_THAT(run("scan " + cursor), StartsWith("[\""));
  serve(Tenure(1), SlotSet(100, kSlotCount - 100));
  EXPECT_THAT(run("scan " + cursor), StartsWith("-ERR invalid cursor"));
}

TEST_F(KeyTest, AScanForAHashTagReadsOnlyItsSlot) {
  for (int i = 0; i < 1000; ++i) run("incr " + std::to_string(i));
  for (int i = 0; i < 300; ++i) run("incr {tag}" + std::to_string(i));
  std::set<std::string> seen;
  std::string cursor = "0", last_cursor;
  int calls = 0;
  do {
    const resp::Reply reply = reply_to({"scan", last_cursor = cursor, "match", "{tag}*"});
    cursor = reply.elements[0].text;
    for (const resp::Reply& key : reply.elements[1].elements) seen.insert(key.text);
    ++calls;
  } while (cursor != "0");
  EXPECT_EQ(seen.size(), 300U);
  EXPECT_LE(calls, 4);
  serve(Tenure(1), SlotSet(0, 0));
  EXPECT_EQ(run("scan 0 match {tag}*"), R"(["0", []])");
  EXPECT_THAT(run("scan " + last_cursor + " match {tag}*"), StartsWith("-ERR invalid cursor"));
}

}  // namespace
}  // namespace quorate::commands
