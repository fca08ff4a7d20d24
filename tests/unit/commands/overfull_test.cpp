// A shard that is far past its limit of memory lets no request add to its data.
#include <absl/strings/str_replace.h>

#include <map>

#include "commands/parts.h"
#include "unit/commands/fixture.h"

namespace quorate::commands {
namespace {

class Overfull : public CommandTest {
 protected:
  static constexpr int kRounds = 300;

  bool is_far_past_memory_limit() override { return memory_full; }

  // Runs the line for each number in place of #, and counts the refusals.
  int repeat(const std::string& line) {
    int refused = 0;
    for (int number = 1; number <= kRounds; ++number) {
      const std::string reply = run(absl::StrReplaceAll(line, {{"#", std::to_string(number)}}));
      refused += reply.starts_with("-OOM") ? 1 : 0;
      EXPECT_TRUE(reply.starts_with("-OOM") || !reply.starts_with('-')) << line << ": " << reply;
    }
    return refused;
  }

  std::size_t settled_bytes() {
    while (db.free_step() || follower.free_step()) continue;
    return db.used_bytes();
  }

  void fill() {
    memory_full = false;
    run("flushall");
    for (const char* line :
         {"set {a}key# 0123456789", "hset {a}hash f# v", "hset {a}hash# f v", "rpush {a}list #",
          "sadd {a}set #", "zadd {a}zset # #", "xadd {a}stream # f v", "xgroup create {a}stream g# 0",
          "xreadgroup group g1 c count 1 streams {a}stream >"})
      repeat(line);
    memory_full = true;
  }
};

TEST_F(Overfull, NoWriteOfTheTableAddsData) {
  const std::string far = std::to_string(now_ms() + 1'000'000), longer(100, 'n');
  // For each write that runs at the limit, the arguments with which it would add the most.
  const std::map<std::string_view, std::string> arguments = {
      {"del", "{a}key#"},
      {"unlink", "{a}key#"},
      {"delifeq", "{a}key# 0123456789"},
      {"getdel", "{a}key#"},
      {"getex", "{a}key# ex 99"},
      {"expire", "{a}key# 99"},
      {"pexpire", "{a}key# 99"},
      {"expireat", "{a}key# " + far},
      {"pexpireat", "{a}key# " + far},
      {"persist", "{a}key#"},
      {"rename", "{a}key# {a}#" + longer},
      {"renamenx", "{a}key# {a}#" + longer},
      {"flushall", ""},
      {"flushdb", ""},
      {"hdel", "{a}hash f#"},
      {"hgetdel", "{a}hash fields 1 f#"},
      {"hgetex", "{a}hash# ex 99 fields 1 f"},
      {"hexpire", "{a}hash# 99 fields 1 f"},
      {"hpexpire", "{a}hash 99 fields 1 f#"},
      {"hexpireat", "{a}hash# " + far + " fields 1 f"},
      {"hpexpireat", "{a}hash " + far + " fields 1 f#"},
      {"hpersist", "{a}hash# fields 1 f"},
      {"lpop", "{a}list"},
      {"rpop", "{a}list"},
      {"blpop", "{a}list 0"},
      {"brpop", "{a}list 0"},
      {"lmpop", "1 {a}list left"},
      {"blmpop", "0 1 {a}list left"},
      {"ltrim", "{a}list 1 -1"},
      {"lrem", "{a}list 0 #"},
      {"srem", "{a}set #"},
      {"spop", "{a}set"},
      {"smove", "{a}set {a}set# #"},
      {"zrem", "{a}zset #"},
      {"zpopmin", "{a}zset"},
      {"zpopmax", "{a}zset"},
      {"bzpopmin", "{a}zset 0"},
      {"bzpopmax", "{a}zset 0"},
      {"zmpop", "1 {a}zset min"},
      {"bzmpop", "0 1 {a}zset min"},
      {"zremrangebyrank", "{a}zset 0 0"},
      {"zremrangebyscore", "{a}zset # #"},
      {"zremrangebylex", "{a}zset [# [#"},
      {"xdel", "{a}stream #"},
      {"xtrim", "{a}stream minid #"},
      {"xack", "{a}stream g1 #"},
      {"xreadgroup", "group g# c streams {a}stream >"},
      {"xclaim", "{a}stream g2 c 0 # force"},
      {"xautoclaim", "{a}stream g1 c# 0 0"},
      {"xgroup|setid", "{a}stream g# 5"},
      {"xgroup|destroy", "{a}stream g#"},
      {"xgroup|delconsumer", "{a}stream g# c"}};
  for (const Command& command : executor.parts().table.all()) {
    // MOVE always fails in a cluster.
    if ((command.flags & (kWrite | kGrows)) != kWrite || command.group > Group::kStream ||
        command.name == "move")
      continue;
    ASSERT_TRUE(arguments.contains(command.name)) << command.name;
    fill();
    const std::size_t before = settled_bytes();
    const int refused = repeat(absl::StrReplaceAll(std::string(command.name), {{"|", " "}}) + " " +
                               arguments.at(command.name));
    EXPECT_LE(settled_bytes(), before) << command.name;
    EXPECT_TRUE(refused == 0 || command.has(kMayGrow)) << command.name;
  }
}

TEST_F(Overfull, AReadKeepsNoOrderThatItHasBuilt) {
  fill();
  const std::size_t before = settled_bytes();
  EXPECT_EQ(run("zrank {a}zset 7"), "6");
  EXPECT_LE(settled_bytes(), before);
}

TEST_F(Overfull, NoScriptOrTransactionAddsData) {
  fill();
  const std::uint64_t digest = db.digest();
  const std::string store = "redis.call('set', KEYS[2], ('x'):rep(1000))";
  for (const std::string& script :
       {"redis.call('lpop', KEYS[1]) " + store, "#!lua flags=allow-oom\n" + store}) {
    EXPECT_THAT(run_args({"eval", script, "2", "{a}list", "{a}new"}), ::testing::StartsWith("-OOM"));
    EXPECT_THAT(run_args({"once", "{a}token", "1000", "eval", script, "2", "{a}list", "{a}new"}),
                ::testing::StartsWith("-OOM"));
  }
  run("multi");
  run("del {a}key1");
  run("xreadgroup group g2 c streams {a}stream >");
  EXPECT_THAT(run("exec"), ::testing::ContainsRegex("^-EXECABORT.*OOM"));
  EXPECT_THAT(run("xreadgroup group g1 newcomer block 0 streams {a}stream >"), ::testing::StartsWith("-OOM"));
  EXPECT_EQ(db.digest(), digest);
}

TEST_F(Overfull, WhatFreesMoreThanItAddsGoesOn) {
  fill();
  EXPECT_EQ(run_args({"eval", "redis.call('del', KEYS[1]) return redis.call('incr', KEYS[2])", "2", "{a}set",
                      "{a}new"}),
            "1");
  EXPECT_EQ(repeat("once {a}token# 1000 lpop {a}list"), 0);
  EXPECT_EQ(repeat("expire {a}key# 0"), 0);
  EXPECT_EQ(repeat("xreadgroup group g1 c count 1 streams {a}stream 0"), 0);
}

}  // namespace
}  // namespace quorate::commands
