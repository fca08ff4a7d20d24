// Work on large values takes time and memory in proportion to what it changes, and ends.
#include <fmt/core.h>

#include "commands/call.h"
#include "keyspace/apply.h"
#include "unit/commands/fixture.h"

namespace quorate::commands {
namespace {

using ::testing::HasSubstr;
using ::testing::StartsWith;

class LargeValueTest : public CommandTest {
 protected:
  // In the command, # is each number in turn.
  void repeat(const std::vector<std::string>& words, int count) {
    for (int number = 1; number <= count; ++number) {
      std::vector<std::string> args = words;
      std::ranges::replace(args, std::string("#"), std::to_string(number));
      run_args(args);
    }
  }

  std::int64_t usage(const std::string& key) { return reply_to({"memory", "usage", key}).integer; }
};

TEST_F(LargeValueTest, NamingEffectsBuildsNoValue) {
  std::string entries;
  keyspace::EntryWriter writer(entries);
  ByteWriter operands = writer.add(0, "bits", 0x10);
  operands.varint(100 << 20);
  operands.string("x");
  writer.close();
  const std::size_t before = db.used_bytes();
  int visits = 0;
  EXPECT_TRUE(keyspace::visit_effects(entries, [&](Slot, std::string_view, keyspace::EffectCode) {
    EXPECT_LT(db.used_bytes(), before + 4096);
    ++visits;
  }));
  EXPECT_EQ(visits, 1);
}

TEST_F(LargeValueTest, ASortedSetsSizeDoesNotRestOnItsNewestMember) {
  repeat({"zadd", "z", "#", "#"}, 1000);
  const std::int64_t before = usage("z");
  const std::string member(2'000'000, 'x');
  run_args({"zadd", "z", "0", member});
  run("zadd z 0 short");
  EXPECT_NEAR(usage("z") - before, 2'000'000, 600'000);
  run_args({"zrem", "z", member});
  EXPECT_NEAR(usage("z"), before, 1000);
}

TEST_F(LargeValueTest, TheUndoLogKeepsWhatIsTrimmedAndMakesNoCopy) {
  const std::string element(500, 'x');
  repeat({"rpush", "{k}list", "#", element}, 4000);
  repeat({"xadd", "{k}stream", "#", "f", element}, 4000);
  for (const auto& trim : {std::vector<std::string_view>{"ltrim", "{k}list", "7001", "-1"},
                           {"ltrim", "{k}list", "0", "999"},
                           {"xtrim", "{k}stream", "maxlen", "10"}}) {
    Client& sender = client();
    const std::uint64_t digest = db.digest();
    const std::size_t before = db.used_bytes();
    db.begin(key_slot("k"), now_ms());
    db.begin_undo(SIZE_MAX);
    const Prepared request = executor.prepare(trim);
    resp::Writer reply(sender.output);
    Call call{*request.command, trim, *request.slot, db, reply, now_ms(), sender, executor, false};
    request.command->handler(call);
    EXPECT_NE(db.digest(), digest);
    EXPECT_NEAR(db.used_bytes(), before, 100'000) << trim[0];
    db.roll_back();
    EXPECT_EQ(db.digest(), digest) << trim[0];
  }
}

TEST_F(LargeValueTest, RemovedElementsGoBackWhereTheyWereInOnePass) {
  for (int i = 0; i < 1000; ++i) {
    std::vector<std::string> push = {"rpush", "k"};
    for (int j = 0; j < 1000; ++j) push.push_back(j % 100 != 1 ? "x" : fmt::format("{:4000}", i * j));
    run_args(push);
  }
  const std::uint64_t digest = db.digest();
  const auto processor_time_of = [&](const std::vector<std::string>& args) {
    const std::clock_t start = std::clock();
    run_args(args);
    return std::clock() - start;
  };
  const std::clock_t whole_list = processor_time_of({"copy", "k", "{k}2"});
  run("del {k}2");
  clock_step = 400ms;
  for (const char* count : {"0", "-700000", "1", "-1"}) {
    run("multi");
    run_args({"lrem", "k", count, "x"});
    run("eval 'while true do end' 0");
    EXPECT_LT(processor_time_of({"exec"}), 2 * whole_list) << count;
    EXPECT_EQ(db.digest(), digest) << count;
  }
}

TEST_F(LargeValueTest, AReadOfAWholeValueOrShardIsGivenUpInTime) {
  for (int i = 0; i < 1000; ++i) run("rpush {k}l " + std::string(8000, 'v'));
  repeat({"sadd", "{k}s", "#"}, 60'000);
  repeat({"hset", "{k}h", "#", "#"}, 60'000);
  for (int i = 0; i < 60'000; i += 1000) {
    std::string line = "mset";
    for (int key = i; key < i + 1000; ++key) line += " {k}" + std::to_string(key) + " v";
    run(line);
  }
  executor.options().request_time = Options().request_time;
  clock_step = 5s;
  for (const char* line : {"keys *", "keys *absent", "dump {k}l", "smembers {k}s", "hgetall {k}h"})
    EXPECT_THAT(run(line).substr(0, 80), HasSubstr("-ERR The request was stopped after")) << line;
}

TEST_F(LargeValueTest, ARequestThatComputesForTooLongIsGivenUp) {
  repeat({"zadd", "{k}z", "#", "#"}, 40'000);
  repeat({"sadd", "{k}s", "#"}, 40'000);
  const std::uint64_t digest = db.digest();
  executor.options().request_time = Options().request_time;
  clock_step = 5s;
  for (const char* line :
       {"zunionstore {k}z 3 {k}z {k}z {k}s", "zinter 3 {k}z {k}z {k}s", "zintercard 3 {k}z {k}z {k}s",
        "sunionstore {k}s {k}s {k}s {k}s", "sinter {k}s {k}s {k}s {k}s", "sort {k}s store {k}z",
        "sort_ro {k}s", "once {k}t 1000 zunionstore {k}z 3 {k}z {k}z {k}s"}) {
    EXPECT_THAT(run(line), StartsWith("-ERR The request was stopped after")) << line;
    ASSERT_EQ(db.digest(), digest) << line;
  }
  run("multi");
  for (int i = 0; i < 100; ++i) run("copy {k}z {k}copy replace");
  EXPECT_THAT(run("exec"), HasSubstr("EXECABORT"));
  EXPECT_EQ(db.digest(), digest);
  EXPECT_EQ(run("zunionstore {k}small 1 {k}none"), "0");

  clock_step = 50ms;
  EXPECT_THAT(run(R"x(eval "return redis.call('sort', KEYS[1])" 1 {k}s)x"), HasSubstr("limit of 1000 ms"));
}

}  // namespace
}  // namespace quorate::commands
