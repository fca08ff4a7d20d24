// Answers that rest on a clock, a timeout or a protocol.
#include <fmt/core.h>

#include "unit/commands/fixture.h"

namespace quorate::commands {
namespace {

using AnswersTest = CommandTest;

TEST_F(AnswersTest, AKeyThatAListingShowsGoneIsGoneOnEveryCopy) {
  for (const auto& [listing, nothing] : {std::pair("keys *", "[]"),
                                         {"keys {r}*", "[]"},
                                         {"scan 0 count 1000", R"(["0", []])"},
                                         {"scan 0 match {r}* count 1000", R"(["0", []])"},
                                         {"randomkey", "nil"},
                                         {R"x(eval_ro "return redis.call('keys', '*')" 0)x", "[]"}}) {
    for (int i = 0; i < 300; ++i) run(fmt::format("set {{r}}{} 1 px 5", i));
    advance(6);
    EXPECT_EQ(run(listing), nothing);
    EXPECT_EQ(follower.counts().keys, 0) << listing;
  }
}

TEST_F(AnswersTest, KeysListsEachLiveKeyOnceAmongManyThatExpire) {
  for (int i = 0; i < 3000; ++i) run(fmt::format("set {{r}}{} 1 px {}", i, i % 30 == 0 ? 1000 : 5));
  advance(6);
  EXPECT_EQ(reply_to({"keys", "*"}).elements.size(), 100);
}

TEST_F(AnswersTest, AWaitEndsWithNilWhateverTheKeyHasBecome) {
  for (const char* line : {"blpop q 1", "blmove q {q}2 left left 1", "bzpopmin q 1", "blmpop 1 1 q left",
                           "xread block 1000 streams q $"}) {
    Client& waiter = client();
    EXPECT_EQ(waiter.run(line), "");
    run("set q text");
    advance(1001);
    EXPECT_EQ(waiter.take_reply(), "nil") << line;
    run("del q");
  }
}

TEST_F(AnswersTest, APatternMatchesOrIsRefused) {
  const std::string many(1000, 'a');
  run_args({"set", std::string(100'000, 'a') + "bc", "1"});
  for (const std::string& pattern :
       {"*" + many + "bc", "*" + many + "b*", "*" + many + "?[c]", std::string("*a?b*")})
    EXPECT_EQ(reply_to({"keys", pattern}).elements.size(), 1) << pattern.substr(pattern.size() - 5);
  EXPECT_EQ(run_args({"keys", "*" + many + "c*"}), "[]");
  const std::string costly = "*" + many + "?c*";
  for (const std::vector<std::string>& args : {std::vector<std::string>{"keys", costly},
                                               {"scan", "0", "match", costly},
                                               {"psubscribe", "fine", costly},
                                               {"pubsub", "channels", costly},
                                               {"function", "list", "libraryname", costly}}) {
    EXPECT_THAT(run_args(args).substr(0, 99), ::testing::StartsWith("-ERR The pattern")) << args[0];
  }
}

TEST_F(AnswersTest, LuaLibrariesTakeWhatRedisTakes) {
  executor.options().script_memory = 8 << 20;
  const auto eval = [&](const std::string& body) { return run_args({"eval", body, "0"}); };
  EXPECT_EQ(eval("return #cmsgpack.unpack(cmsgpack.pack(string.rep('x', 1e6)))"), "1000000");
  EXPECT_EQ(eval("local t = cmsgpack.unpack(string.rep('\\145', 40) .. '\\7') for i = 1, 40 do t = t[1] end "
                 "return t"),
            "7");
  EXPECT_EQ(eval("local t = {} for i = 1, 20 do t[i] = {[-i] = i} end t = cmsgpack.unpack(cmsgpack.pack({a = "
                 "t})) return t.a[20][-20]"),
            "20");
  for (const char* bad :
       {"string.rep('\\145', 1e5)", "'\\221\\255\\255\\255\\255'", "'\\222\\1'", "'\\129\\192\\1'"})
    EXPECT_THAT(eval(fmt::format("return cmsgpack.unpack({})", bad)), ::testing::StartsWith("-ERR")) << bad;
  EXPECT_EQ(eval("return {table.foreach({a = 5}, function(k) return k end), table.foreachi({7}, math.max), "
                 "string.gfind('ab', '.')()}"),
            R"(["a", 7, "a"])");
}

TEST_F(AnswersTest, AScriptsZeroHasNoSign) {
  EXPECT_EQ(run(R"x(eval "return redis.call('hincrby', KEYS[1], 'balance', -tonumber(ARGV[1]))" 1 k 0)x"),
            "0");
  EXPECT_EQ(run(R"x(eval "return redis.call('echo', math.ceil(-0.5))" 0)x"), R"("0")");
}

TEST_F(AnswersTest, AScriptFindsItsSlotAfterAnotherWasStored) {
  run("multi");
  run("eval 'return 1' 0");
  run(R"x(eval "return redis.call('incr', 'k')" 0)x");
  EXPECT_EQ(run("exec"), "[1, 1]");
}

TEST_F(AnswersTest, ARepeatHasTheShapeOfItsOwnProtocol) {
  Client* clients[] = {&client(), &client()};
  clients[1]->run("hello 3");
  const auto bytes_of = [&](Client& sender, const std::string& line) {
    std::string storage;
    std::vector<std::string_view> words;
    resp::split_words(line, storage, words);
    resp::Buffer out;
    EXPECT_TRUE(follower.apply(executor.execute(sender, executor.prepare(words), out).entries));
    return std::string(out.view());
  };
  const auto fill = [&] {
    for (const char* line :
         {"flushall", "zadd {t}z 1.5 a 2 b", "hset {t}h f v", "xadd {t}x 1 f v", "xgroup create {t}x g 0"})
      run(line);
  };
  for (const std::string line :
       {"zpopmin {t}z 2", "zpopmax {t}z 1", "zpopmin {t}none 1", "zrange {t}z 0 -1 withscores",
        "zrange {t}z 0 -1", "zunion 1 {t}z withscores", "hrandfield {t}h 1 withvalues", "hgetall {t}h",
        "zpopmin {t}h 1", "xreadgroup group g c streams {t}x >", "xread streams {t}x 0"}) {
    for (const int first : {0, 1}) {
      fill();
      const std::string direct = bytes_of(*clients[1 - first], line);
      fill();
      const std::string original = bytes_of(*clients[first], "once {t} 1000 " + line);
      EXPECT_EQ(bytes_of(*clients[1 - first], "once {t} 1000 " + line), direct) << line;
      EXPECT_EQ(bytes_of(*clients[first], "once {t} 1000 " + line), original) << line;
    }
  }
}

}  // namespace
}  // namespace quorate::commands
