// A request runs whole or not at all, and one that is refused has changed nothing.
#include <fmt/core.h>

#include "unit/commands/fixture.h"

namespace quorate::commands {
namespace {

using ::testing::HasSubstr;
using ::testing::StartsWith;

class RefusalTest : public CommandTest {
 protected:
  std::string transact(const std::vector<std::string>& lines) {
    run("multi");
    for (const std::string& line : lines) EXPECT_EQ(run(line), "QUEUED") << line;
    return run("exec");
  }

  static constexpr std::string_view kAbortedForMemory = "-EXECABORT Transaction discarded because of: OOM";
};

TEST_F(RefusalTest, AScriptThatAFullShardRefusesTakesItsTransactionWithIt) {
  run_args({"function", "load",
            "#!lua name=l\nredis.register_function('credit', function(k) redis.call('incr', k[1]) end)"});
  run("set {r}hold 250");
  memory_full = true;
  const std::uint64_t digest = db.digest();
  for (const char* credit : {"fcall credit 1 {r}sum", R"x(eval "redis.call('incr', KEYS[1])" 1 {r}sum)x",
                             R"x(eval "#!lua\nredis.call('incr', KEYS[1])" 1 {r}sum)x",
                             "once {r}token 1000 fcall credit 1 {r}sum"}) {
    EXPECT_THAT(transact({credit, "del {r}hold"}), StartsWith(std::string(kAbortedForMemory))) << credit;
    ASSERT_EQ(db.digest(), digest) << credit;
  }
  EXPECT_EQ(transact({R"x(eval "return redis.call('del', KEYS[1])" 1 {r}hold)x"}), "[1]");
}

TEST_F(RefusalTest, ARepeatInATransactionIsAnsweredByAShardThatRefusesWrites) {
  const std::string charge = "once {r}trip 1000 decrby {r}sum 250";
  EXPECT_EQ(transact({charge}), "[-250]");
  memory_full = true;
  EXPECT_EQ(transact({charge, "get {r}sum"}), R"([-250, "-250"])");
  EXPECT_EQ(last_need.access, Access::kRead);
  EXPECT_THAT(transact({charge, "once {r}next 1000 incr {r}sum"}),
              StartsWith("-INDOUBT It may have run before under ONCE. This attempt got: OOM"));
  advance(1001);
  EXPECT_THAT(transact({charge}), StartsWith(std::string(kAbortedForMemory)));
}

TEST_F(RefusalTest, WhatCannotBeUndoneNeverPrecedesWhatMayBeGivenUp) {
  clock_step = 400ms;
  for (const std::vector<std::string>& lines :
       {std::vector<std::string>{"acl setuser u", "eval 'while true do end' 0"},
        {"eval 'while true do end' 0", "acl setuser u"},
        {"acl setuser u", "set k 1"}}) {
    EXPECT_THAT(transact(lines), StartsWith("-EXECABORT"));
    EXPECT_EQ(run("acl users"), R"(["default"])");
  }
  run_args({"set", "k", std::string(100'000, 'x')});
  executor.options().max_reply_bytes = 10'000;
  EXPECT_THAT(transact({"getdel k", "acl setuser u"}), StartsWith("-EXECABORT"));
  EXPECT_EQ(run("acl users"), R"(["default"])");
  EXPECT_EQ(transact({"set k 1", "acl setuser u", "acl deluser u", "ping"}), "[OK, OK, 1, PONG]");
  EXPECT_EQ(transact({"acl setuser u", "dbsize"}), "[OK, 1]");
}

TEST_F(RefusalTest, NoRequestGoesFarPastTheLimitOfMemory) {
  memory_limit = db.used_bytes() + (8 << 20);
  std::vector<std::string> lines;
  for (int i = 0; i < 8; ++i) lines.push_back(fmt::format("setbit {{r}}{} 100000000 1", i));
  EXPECT_THAT(transact(lines), StartsWith(std::string(kAbortedForMemory)));
  while (db.free_step()) continue;
  EXPECT_THAT(
      run(R"x(eval "for i = 1, 8 do redis.pcall('setrange', KEYS[1] .. i, 12500000, 'x') end" 1 {r})x"),
      StartsWith("-OOM"));
  while (db.free_step()) continue;
  EXPECT_EQ(run("dbsize"), "0");
  EXPECT_EQ(transact({lines[0], "incr {r}count"}), "[0, 1]");
}

TEST_F(RefusalTest, NoRequestWritesFarMoreThanItsShardHolds) {
  run("setbit {r}month 8000000 1");
  const std::uint64_t digest = db.digest();
  EXPECT_THAT(transact(std::vector<std::string>(61, "bitop not {r}month {r}month")).substr(0, 200),
              HasSubstr("nothing was changed"));
  EXPECT_THAT(run(R"x(eval "for i = 1, 61 do redis.call('bitop', 'not', KEYS[1], KEYS[1]) end" 1 {r}month)x"),
              HasSubstr("nothing was changed"));
  EXPECT_EQ(db.digest(), digest);
  EXPECT_THAT(transact(std::vector<std::string>(20, "bitop not {r}month {r}month")),
              StartsWith("[1000001, "));
}

TEST_F(RefusalTest, AValueThatCannotBeDeliveredStays) {
  const std::string large(20'000, 'x');
  run_args({"zadd", "z", "1", large});
  run_args({"hset", "h", "a", large});
  run_args({"set", "s", large});
  run_args({"rpush", "l", large});
  executor.options().max_reply_bytes = 10'000;
  const std::uint64_t digest = db.digest();
  for (const char* line :
       {"bzpopmin z 0", "bzpopmax z 0", "once {z}t 1000 bzpopmin z 0", "getex s exat 1", "getex s px 1",
        "hgetex h pxat 1 fields 1 a", "lmove l {l}2 left left", "brpoplpush l {l}2 0"}) {
    EXPECT_THAT(client().run(line), HasSubstr("nothing was changed")) << line;
    EXPECT_EQ(db.digest(), digest) << line;
  }
}

TEST_F(RefusalTest, TheOutcomeTellsOfARefusalWhateverItsText) {
  Client& sender = client();
  const auto outcome_of = [&](const std::vector<std::string_view>& args) {
    const Outcome outcome = executor.execute(sender, executor.prepare(args), sender.output);
    EXPECT_TRUE(follower.apply(outcome.entries));
    sender.take_reply();
    return outcome;
  };
  EXPECT_FALSE(outcome_of({"eval", "return {err = 'OOM of my own'}", "1", "k"}).out_of_memory);
  sender.run("multi");
  sender.run("set k 1");
  memory_full = true;
  EXPECT_TRUE(outcome_of({"exec"}).out_of_memory);
  EXPECT_TRUE(outcome_of({"set", "k", "1"}).out_of_memory);
  EXPECT_TRUE(outcome_of({"once", "{k}t", "1000", "set", "k", "1"}).out_of_memory);
  EXPECT_TRUE(outcome_of({"eval", "redis.call('set', KEYS[1], 1)", "1", "k"}).out_of_memory);
  EXPECT_FALSE(outcome_of({"eval", "redis.pcall('incr', KEYS[1]) return 1", "1", "k"}).out_of_memory);
  EXPECT_FALSE(outcome_of({"get", "k"}).out_of_memory);
}

}  // namespace
}  // namespace quorate::commands
