#include "base/entry.h"
#include "commands/keys/digest.h"
#include "unit/commands/fixture.h"

namespace quorate::commands {
namespace {

using ::testing::HasSubstr;
using ::testing::StartsWith;
using OnceTest = CommandTest;

TEST_F(OnceTest, ARepeatIsAReadOfTheFirstReplyUntilTheTokenExpires) {
  EXPECT_EQ(run("once {r}t 1000 incrby {r} 5"), "5");
  EXPECT_EQ(entry_size(last_entries.data()), last_entries.size());
  EXPECT_TRUE(last_wrote);
  advance(1000);
  memory_full = true;
  EXPECT_EQ(run("ONCE {r}t 50 INCRBY {r} 5"), "5");
  EXPECT_EQ(last_need.access, Access::kRead);
  EXPECT_EQ(last_entries, "");
  memory_full = false;
  advance(1);
  EXPECT_EQ(run("once {r}t 1000 incrby {r} 5"), "10");
  EXPECT_EQ(last_need.access, Access::kWrite);
}

TEST_F(OnceTest, ATokenBelongsToOneRequest) {
  run("once {r}t 1000 rpush {r} ab c");
  for (const char* other : {"rpush {r} a bc", "lpush {r} ab c", "rpush {r} ab"}) {
    EXPECT_THAT(run(std::string("once {r}t 1000 ") + other), HasSubstr("another command or other arguments"));
  }
  EXPECT_THAT(run("once {r} 1000 incr {r}n"), StartsWith("-WRONGTYPE"));
  EXPECT_EQ(run("llen {r}"), "2");
}

TEST_F(OnceTest, ARefusalStoresNothing) {
  for (const char* line :
       {"once {r}t 0 incr {r}", "once {r}t 9 incr elsewhere", "once {r}t 9 nonsense", "once {r}t 9 incr",
        "once {r}t 9 multi", "once {r}t 9 del {r}t", "once {r}t 9 fcall f 0",
        "once {r}t 9 once {r}u 9 incr {r}", "once {r}t 9 evalsha 0 0", "once {r}t 9 hset {r} f 1 g",
        "once {r}t 9 set {r} 1 ex", "once {r}t 9 zadd {r} 1 m 2"}) {
    EXPECT_THAT(run(line), StartsWith("-")) << line;
    EXPECT_FALSE(last_wrote);
  }
  memory_full = true;
  EXPECT_THAT(run("once {r}t 9 incr {r}"), StartsWith("-OOM"));
  EXPECT_EQ(run("dbsize"), "0");
}

TEST_F(OnceTest, AScriptIsTheSameByBodyOrHashAndItsFailureIsKept) {
  const std::string body = "redis.call('incr', KEYS[1]) error('late')";
  const std::string first = run_args({"once", "{r}t", "1000", "eval", body, "1", "{r}"});
  EXPECT_THAT(first, HasSubstr("late"));
  run("script flush");
  EXPECT_EQ(run_args({"once", "{r}t", "1000", "evalsha", sha1_hex(body), "1", "{r}"}), first);
  EXPECT_EQ(run("get {r}"), R"("1")");
}

TEST_F(OnceTest, ARepeatComesInTheAskersProtocol) {
  run("hello 3");
  run("hset {r} f v");
  EXPECT_EQ(run("once {r}t 1000 hgetall {r}"), R"({"f": "v"})");
  EXPECT_EQ(client().run("once {r}t 1000 hgetall {r}"), R"(["f", "v"])");
}

TEST_F(OnceTest, EveryRefusalOfARepeatIsInDoubtButMovedAndNoPerm) {
  Client& sender = client();
  const auto refuse = [&](std::string_view token, const resp::Refusal& cause) {
    const std::string_view args[] = {"once", token, "1000", "incr", "{r}"};
    resp::Buffer out;
    const Outcome outcome = executor.refuse(sender, executor.prepare(args), cause, out);
    return std::pair(resp::reason_of(out.view()), outcome.rests_on_tokens());
  };
  run("once {r}used 1000 incr {r}");
  for (const resp::RefusalRow& row : resp::kRefusals) {
    if (resp::may_have_run(row.reason)) continue;
    const resp::Refusal cause = resp::Refusal::worded(row.reason, row.text);
    const resp::Reason plain = resp::reason_of(row.text);
    const bool stands = row.reason == resp::Reason::kMoved || row.text.starts_with("NOPERM");
    EXPECT_EQ(refuse("{r}used", cause), std::pair(stands ? plain : resp::Reason::kInDoubt, false))
        << row.text;
    EXPECT_EQ(refuse("{r}new", cause), std::pair(plain, row.reason != resp::Reason::kMoved)) << row.text;
    stopped = SlotSet::all();
    EXPECT_EQ(refuse("{r}new", cause).first, stands ? plain : resp::Reason::kInDoubt) << row.text;
    stopped = {};
  }
}

TEST_F(OnceTest, NeverBlocks) { EXPECT_EQ(run("once {r}t 1000 blpop {r} 0"), "nil"); }

TEST_F(OnceTest, ATransactionThatFreesMemoryRunsOnAFullShard) {
  const auto transaction = [&](std::string_view line) { return run("multi"), run(line), run("exec"); };
  run("rpush {r} a b");
  run_args({"set", "{r}large", std::string(17 << 20, 'x')});
  memory_full = true;
  for (int i = 0; i < 2; ++i) EXPECT_EQ(transaction("once {r}t 1000 lpop {r}"), R"(["a"])");
  EXPECT_THAT(transaction("once {r}u 1000 rpush {r} c"), StartsWith("-EXECABORT"));
  EXPECT_THAT(transaction("once {r}v 1000 getdel {r}large"), StartsWith("[\"xxx"));
  EXPECT_THAT(transaction("once {r}w 1000 lpop {r}"), StartsWith("-EXECABORT")) << "the reserve is used up";
  EXPECT_EQ(run("lrange {r} 0 -1"), R"(["b"])");
}

}  // namespace
}  // namespace quorate::commands
