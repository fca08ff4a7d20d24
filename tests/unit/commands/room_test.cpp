#include "unit/commands/fixture.h"

namespace quorate::commands {
namespace {

using LittleRoom = CommandTest;

TEST_F(LittleRoom, AWriteThatWouldNotFitChangesNothing) {
  const std::string large(200'000, 'x');
  ASSERT_EQ(run_args({"set", "{a}large", large}), run("set {a}small 1"));
  run_args({"sadd", "{a}set", large + "1", large + "2", large + "3"});
  executor.options().room_for_request = 50'000;
  const std::uint64_t digest = db.digest();
  for (const std::vector<std::string>& request : std::vector<std::vector<std::string>>{
           {"set", "{a}new", large},
           {"setrange", "{a}small", "100000", "x"},
           {"setbit", "{a}small", "1000000", "1"},
           {"bitfield", "{a}small", "set", "u8", "0", "7", "set", "u8", "1000000", "7"},
           {"copy", "{a}large", "{a}new"},
           {"sunionstore", "{a}new", "{a}set", "{a}set"},
           {"eval", "for i = 1, 100 do redis.pcall('rpush', KEYS[1], ('x'):rep(1000)) end", "1", "{a}new"}}) {
    EXPECT_THAT(run_args(request), ::testing::StartsWith("-OOM")) << request[0];
    EXPECT_EQ(db.digest(), digest) << request[0];
  }
  run("multi");
  run("incr {a}small");
  run_args({"set", "{a}new", large});
  EXPECT_THAT(run("exec"), ::testing::ContainsRegex("^-EXECABORT.*OOM"));
  EXPECT_EQ(db.digest(), digest);
  run("setrange {a}large 199999 yz");
  EXPECT_TRUE(last_wrote);
}

TEST_F(LittleRoom, AScriptKeepsItsLeastMemory) {
  executor.options().room_for_request = 4 << 20;
  const std::string script =
      "redis.call('ping') local held, long = {}, ('x'):rep(1024):rep(256) "
      "for i = 1, 54 do held[i] = long .. i end return #held";
  EXPECT_EQ(run_args({"eval", script, "0"}), run_args({"eval", "return 54", "0"}));
}

TEST_F(LittleRoom, NoValueIsLostWithItsReply) {
  const std::string large(200'000, 'x');
  run_args({"set", "string", large});
  run_args({"sadd", "set", large});
  executor.options().room_for_request = 50'000;
  EXPECT_THAT(run("get string"), ::testing::HasSubstr("exceeds 50000 bytes"));
  EXPECT_THAT(client().run("spop set"), ::testing::HasSubstr("nothing was changed"));
  EXPECT_FALSE(last_wrote);
  EXPECT_THAT(client().run("getdel string"), ::testing::HasSubstr("nothing was changed"));
  executor.options().room_for_request = SIZE_MAX;
  EXPECT_TRUE(client().run("getdel string").find(large) != std::string::npos);
}

TEST_F(LittleRoom, ARepeatGetsItsStoredReply) {
  run_args({"set", "{a}string", std::string(200'000, 'x')});
  const std::string reply = run("once {a}token 1000 getdel {a}string");
  executor.options().room_for_request = 50'000;
  EXPECT_TRUE(client().run("once {a}token 1000 getdel {a}string") == reply);
}

TEST_F(LittleRoom, ABitopOfManyOperandsIsStoppedInTime) {
  run("setrange {a}bits 1000000 x");
  executor.options().request_time = 7s;
  clock_step = 1s;
  std::vector<std::string> request = {"bitop", "or", "{a}out"};
  request.resize(100, "{a}bits");
  EXPECT_THAT(run_args(request), ::testing::HasSubstr("stopped after 7000 ms"));
  EXPECT_EQ(run("exists {a}out"), "0");
}

}  // namespace
}  // namespace quorate::commands
