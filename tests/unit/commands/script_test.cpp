#include <fmt/core.h>

#include <ctime>

#include "base/entry.h"
#include "commands/keys/digest.h"
#include "unit/commands/fixture.h"

namespace quorate::commands {
namespace {

using ::testing::HasSubstr;
using ::testing::StartsWith;

class ScriptTest : public CommandTest {
 protected:
  std::string eval(const std::string& body) { return run_args({"eval", body, "1", "k", "first"}); }

  // Runs a request on the follower, as if it had been promoted.
  std::string run_on_heir(const std::vector<std::string_view>& args) {
    Executor heir(follower, *this, {});
    heir.set_served(Tenure(2), SlotSet::all());
    Client session(*this);
    heir.open(session);
    heir.execute(session, heir.prepare(args), session.output);
    heir.close(session);
    return session.take_reply();
  }
};

TEST_F(ScriptTest, ConvertsValuesBothWays) {
  EXPECT_EQ(eval("return {1.9, 'a', {true}, false, KEYS[1], ARGV[1], nil, 2}"),
            R"([1, "a", [1], nil, "k", "first"])");
  EXPECT_EQ(eval("return redis.call('set', KEYS[1], 12345678901234568)"), "OK");
  EXPECT_EQ(run("get k"), R"("12345678901234568")");
  EXPECT_EQ(eval("return redis.call('get', '{k}none') == false"), "1");
  EXPECT_EQ(
      eval(
          "redis.setresp(3) redis.call('hset', '{k}h', 'f', 'v') return redis.call('hgetall', '{k}h').map.f"),
      R"("v")");
  EXPECT_EQ(eval("return redis.error_reply('MINE went wrong')"), "-MINE went wrong");
  EXPECT_THAT(eval("\nreturn redis.call('hget', KEYS[1], 'f')"),
              ::testing::MatchesRegex("-WRONGTYPE .* script: [0-9a-f]{40}, on @user_script:2."));
}

TEST_F(ScriptTest, WritesFormOneEntry) {
  const std::string body = "redis.call('set', KEYS[1], 1) redis.call('incr', '{k}2')";
  run_args({"script", "load", body});
  EXPECT_EQ(run_args({"evalsha", sha1_hex(body), "1", "k"}), "nil");
  EXPECT_EQ(entry_size(last_entries.data()), last_entries.size());
  EXPECT_TRUE(last_wrote);
  EXPECT_THAT(eval("return redis.call('get', 'elsewhere')"), HasSubstr("do not hash to the same slot"));
}

TEST_F(ScriptTest, AScriptWithNoKeysMayUseOneOpenSlot) {
  EXPECT_EQ(run("eval \"return redis.call('incr', 'k')\" 0"), "1");
  stopped = SlotSet(key_slot("k"), key_slot("k"));
  EXPECT_THAT(run("eval \"return redis.call('incr', 'k')\" 0"), StartsWith("-TRYAGAIN"));
  serve(Tenure(1), SlotSet(0, 0));
  EXPECT_THAT(run("eval \"return redis.call('incr', 'k')\" 0"), HasSubstr("non local key"));
}

TEST_F(ScriptTest, ScriptsAndFunctionsReachTheHeir) {
  eval("return 7");
  run_args(
      {"function", "load", "#!lua name=lib\nredis.register_function('f', function(k, a) return a[1] end)"});
  EXPECT_EQ(run_on_heir({"evalsha", sha1_hex("return 7"), "0"}), "7");
  EXPECT_EQ(run_on_heir({"fcall", "F", "0", "x"}), R"("x")");
  run("script flush");
  EXPECT_THAT(run_on_heir({"evalsha", sha1_hex("return 7"), "0"}), StartsWith("-NOSCRIPT"));
}

TEST_F(ScriptTest, AReplacedLibraryTakesEffectAndAFailedOneChangesNothing) {
  const auto load = [&](std::string_view library, std::string_view result) {
    return run_args({"function", "load", "replace",
                     fmt::format("#!lua name={}\nredis.register_function('f', function() return {} end)",
                                 library, result)});
  };
  load("one", "1");
  const std::string dump = reply_to({"function", "dump"}).text;
  load("one", "2");
  EXPECT_EQ(load("two", "3"), "-ERR Function f already exists");
  EXPECT_THAT(load("one", "+"), StartsWith("-ERR Error compiling function"));
  EXPECT_EQ(run("fcall f 0"), "2");
  EXPECT_THAT(run("fcall_ro f 0"), HasSubstr("write flag"));
  EXPECT_EQ(run_args({"function", "restore", dump, "flush"}), "OK");
  EXPECT_EQ(run("fcall f 0"), "1");
}

TEST_F(ScriptTest, NoErrorThatClientsRetryFollowsAWrite) {
  EXPECT_EQ(eval("return {err = 'TRYAGAIN later'}"), "-TRYAGAIN later");
  EXPECT_THAT(eval("redis.call('incr', KEYS[1]) return {err = 'TRYAGAIN later'}"), StartsWith("-ERR "));
  memory_full = true;
  EXPECT_THAT(eval("redis.call('incr', KEYS[1])"), StartsWith("-OOM "));
  EXPECT_FALSE(last_wrote);
  EXPECT_EQ(eval("redis.call('del', KEYS[1]) return redis.call('incr', KEYS[1])"), "1");
  EXPECT_THAT(eval("local e = redis.pcall('incr', KEYS[1]) redis.call('del', KEYS[1]) return e"),
              StartsWith("-ERR "));
}

TEST_F(ScriptTest, ASeedGivesTheNumbersThatRedisGives) {
  EXPECT_EQ(eval("math.randomseed(42) return {math.random(100), math.random(1, 100), math.ceil(math.random() "
                 "* 100)}"),
            "[75, 35, 12]");
  EXPECT_THAT(eval("return math.random(0)"), HasSubstr("interval is empty"));
}

// The fixture's clock stands still, so this reads the processor's.
TEST_F(ScriptTest, LongStringsThatDifferLittleTakeNoLongerThanOthers) {
  const auto time_of = [&](std::string_view record) {
    const std::clock_t start = std::clock();
    EXPECT_EQ(eval(fmt::format("local t, pad = {{}}, ('x'):rep(256) local function record(i) return {} end "
                               "for i = 10001, 30000 do t[record(i)] = i end "
                               "for i = 10001, 30000 do assert(t[record(i)] == i) end return 1",
                               record)),
              "1");
    return std::clock() - start;
  };
  // Lua's own hash reads every 17th byte of these, from the last one backward.
  EXPECT_LT(time_of("pad .. pad .. i .. 'x'"), 20 * time_of("(i .. ''):rep(103)"));
}

TEST_F(ScriptTest, ALongStringOrCommentMayHoldTwoOpeningBrackets) {
  for (const char* script : {
           "--[[ like [[1, 2], 3] ]] return 1",
           "return [[a[[b]] == 'a[[b' and [[[[]] == '[[' and 1",
           "return [[ [[ ]=] ]==]] == ' [[ ]=] ]==' and 1",
           "return #'[[ [[ ]]' == 8 and #\"\\\"[[ [[ ]]\" == 9 and #[=[ [[ [[ ]] ]=] == 10 and 1",
           "-- it's [[\nreturn #[[ [[ ]] - 3 --",
           "---[[\rreturn #[[ [[ ]] - #'\\\\' - #[[[[]]",
           "return loadstring('return #[[ [[ ]] - 3')()",
       })
    EXPECT_EQ(eval(script), "1") << script;
  EXPECT_EQ(eval("return loadstring('return [[ [[ ]') == nil and 1"), "1");
}

TEST_F(ScriptTest, ALongStringThatIsMadeAgainOutlivesTheCollector) {
  EXPECT_EQ(eval("local kept, pad = {}, ('x'):rep(40) for i = 1, 200000 do local n = i % 997 "
                 "local old = kept[i % 50] if old then assert(old[1]:sub(41) + 0 == old[2]) end "
                 "kept[i % 50] = {pad .. n, n} end return 1"),
            "1");
}

TEST_F(ScriptTest, ReadOnlyFormsRefuseWrites) {
  EXPECT_THAT(run("eval_ro \"redis.call('set', KEYS[1], 1)\" 1 k"), HasSubstr("read-only scripts"));
  EXPECT_THAT(eval("#!lua flags=no-writes\nredis.call('del', KEYS[1])"), HasSubstr("read-only scripts"));
}

TEST_F(ScriptTest, EvaluatedScriptsAreBoundedAndLoadedOnesStay) {
  run("script load 'return -1'");
  for (int i = 0; i < 9000; ++i) eval(fmt::format("return {}", i));
  EXPECT_LE(db.count(kLibrarySlot), 4096);
  EXPECT_EQ(run_args({"evalsha", sha1_hex("return -1"), "0"}), "-1");
}

TEST_F(ScriptTest, AFullShardStillStoresAFewMegabytesOfScripts) {
  const auto large = [](int number) { return fmt::format("return {} --{:{}}", number, "", 1 << 20); };
  memory_full = true;
  EXPECT_EQ(eval("return 7"), "7");
  EXPECT_EQ(run_args({"evalsha", sha1_hex("return 7"), "0"}), "7");
  for (int i = 0; i < 3; ++i)
    EXPECT_THAT(run_args({"script", "load", large(i)}), HasSubstr(sha1_hex(large(i))));
  EXPECT_THAT(run_args({"script", "load", large(3)}), StartsWith("-OOM "));
  EXPECT_THAT(run_args({"script", "load", large(0)}), HasSubstr(sha1_hex(large(0))));
  EXPECT_EQ(eval(large(3)), "3");
  EXPECT_THAT(run_args({"evalsha", sha1_hex(large(3)), "0"}), StartsWith("-NOSCRIPT "));
}

TEST_F(ScriptTest, AScriptThatFindsNoRoomUndoesItsTransaction) {
  run("set k v");
  memory_full = true;
  run("multi");
  run("del k");
  run("script load 'return 1'");
  run_args({"script", "load", fmt::format("return 2 --{:{}}", "", 4 << 20)});
  EXPECT_THAT(run("exec"), AllOf(StartsWith("-EXECABORT "), HasSubstr("OOM")));
  EXPECT_EQ(run("exists k"), "1");
  EXPECT_EQ(db.count(kLibrarySlot), 0);
}

TEST_F(ScriptTest, LoadingAScriptDoesNotLetAnotherGrowAFullShard) {
  memory_full = true;
  run("multi");
  run("script load 'return 1'");
  run("del k");
  run_args({"eval", "redis.call('set', KEYS[1], 1)", "1", "k"});
  EXPECT_THAT(run("exec"), HasSubstr("OOM"));
  EXPECT_EQ(run("exists k"), "0");
}

TEST_F(ScriptTest, RunningANewScriptDoesNotLetAnotherGrowAFullShard) {
  memory_full = true;
  run("multi");
  run("eval 'return 1' 0");
  run_args({"eval", "redis.call('del', KEYS[1]) redis.call('set', KEYS[1], 1)", "1", "k"});
  EXPECT_THAT(run("exec"), HasSubstr("OOM"));
  EXPECT_EQ(run("exists k"), "0");
}

TEST_F(ScriptTest, NoScriptIsWrittenWhileTheDisksAreFull) {
  run("script load 'return 1'");
  disk_full = true;
  EXPECT_THAT(run("script load 'return 1'"), HasSubstr(sha1_hex("return 1")));
  EXPECT_THAT(run("script load 'return 2'"), StartsWith("-OOM "));
  EXPECT_EQ(eval("return 3"), "3");
  EXPECT_EQ(db.count(kLibrarySlot), 1);
}

TEST_F(ScriptTest, NothingOutsideIsReachableAndNothingIsLeftBehind) {
  for (const char* name :
       {"io", "require", "dofile", "loadfile", "load", "debug", "setfenv", "newproxy", "print"}) {
    EXPECT_THAT(eval(fmt::format("return {}", name)), HasSubstr("nonexistent global variable"));
  }
  for (const char* body : {"x = 1", "redis.call = 1", "rawset(_G, 'x', 1)", "table.insert(math, 1)",
                           "setmetatable(_G, {})", "getmetatable(_G).__index = {}", "string.rep = 1"}) {
    EXPECT_THAT(eval(body), HasSubstr("readonly table")) << body;
  }
  EXPECT_EQ(eval("return {os.execute == nil, getmetatable('') == nil}"), "[1, 1]");
  EXPECT_EQ(eval("return (loadstring(string.dump(function() end))) == nil"), "1");
  EXPECT_THAT(eval("\033Lua"), HasSubstr("bytecode"));
  EXPECT_EQ(eval("cjson.encode_number_precision(2) return cjson.encode(1.234)"), R"("1.2")");
  EXPECT_EQ(eval("return cjson.encode(1.234)"), R"("1.234")");
}

TEST_F(ScriptTest, EveryEndlessScriptIsStopped) {
  clock_step = 20ms;
  for (const char* body : {
           "while true do end",
           "while true do pcall(function() while true do end end) end",
           "xpcall(function() while true do end end, function() while true do end end)",
           "while true do coroutine.resume(coroutine.create(function() while true do end end)) end",
           "string.find(string.rep('a', 100), string.rep('a*', 40) .. 'b')",
           "local t = {} for i = 1, 60 do t = {t, t} end return t",
           "local t = {} for i = 1, 60 do t = {t, t} end return cjson.encode(t)",
           "local t = {} for i = 1, 15 do t = {t, t, t, t, t, t, t, t} end return cmsgpack.pack(t)",
       }) {
    EXPECT_THAT(eval(body), HasSubstr("stopped at its limit of 1000 ms")) << body;
    EXPECT_EQ(eval("return 1"), "1");
  }
}

TEST_F(ScriptTest, MemoryIsBounded) {
  executor.options().script_memory = 4 << 20;
  for (const char* body : {"local s = 'x' while true do s = s .. s end", "string.rep('x', 2e9)",
                           "local t = {} while true do pcall(function() t[#t + 1] = {} end) end",
                           "cjson.decode('[' .. string.rep('[],', 2e5) .. '1]')"}) {
    EXPECT_THAT(eval(body), HasSubstr("bytes of memory")) << body;
  }
  EXPECT_EQ(eval("return #string.rep('', 2e9)"), "0");
  EXPECT_THAT(eval("string.find(string.rep('a', 1e4), string.rep('a?', 1e4))"), HasSubstr("too complex"));
  EXPECT_THAT(eval("return unpack({}, -2^31, 2^31 - 1)"), HasSubstr("too many results"));
  EXPECT_EQ(eval("return bit.tohex(255, -2^31)"), R"("000000FF")");
}

TEST_F(ScriptTest, PatternsWorkAsInLua) {
  const std::pair<const char*, const char*> cases[] = {
      {"string.find('a.b', '.', 1, true)", "[2, 2]"},
      {"string.find('job:12:x', ':(%d+):', -7)", R"([4, 7, "12"])"},
      {"string.match('  hi  ', '^%s*(.-)%s*$')", R"(["hi"])"},
      {"string.match('f(a(b)c)d', '()(%b())')", R"x([2, "(a(b)c)"])x"},
      {"string.match('abab]', '(ab)%1[]]')", R"(["ab"])"},
      {"string.gsub('one two', '%f[%w](%w)', '<%1%0%%>')", R"(["<oo%>ne <tt%>wo", 2])"},
      {"string.gsub('abc', '', '-')", R"(["-a-b-c-", 4])"},
      {"('a b'):gsub('[^ ]', {a = 1})", R"(["1 b", 2])"},
      {"string.gsub('abc', '[a-c]', string.upper, 2)", R"(["ABc", 2])"},
      {"string.gmatch('k=v', '(%a+)=(%a?)')()", R"(["k", "v"])"},
  };
  for (const auto& [call, result] : cases)
    EXPECT_EQ(eval(fmt::format("return {{{}}}", call)), result) << call;
}

TEST_F(ScriptTest, PackingLibrariesRoundTrip) {
  EXPECT_EQ(eval("return cmsgpack.pack({1, 'a', {x = true}})"),
            "\"\x93\x01\xa1"
            "a\x81\xa1x\xc3\"");
  EXPECT_EQ(eval("return {cmsgpack.unpack(cmsgpack.pack(-70000, {'b', 2^40}))}"),
            R"([-70000, ["b", 1099511627776]])");
  EXPECT_THAT(eval("return cmsgpack.unpack('\\147\\1')"), HasSubstr("Missing bytes"));
  EXPECT_EQ(eval("return cjson.encode(cjson.decode('{\"a\":[1,null]}'))"), R"("{"a":[1,null]}")");
  EXPECT_EQ(eval("return {struct.unpack('>hBc0sd', struct.pack('>hBc0sd', -2, 2, 'ab', 'z', 3))}"),
            R"([-2, "ab", "z", 3, 16])");
}

TEST_F(ScriptTest, AMessageDoesNotLetAScriptGrowAFullShard) {
  memory_full = true;
  EXPECT_THAT(run(R"x(eval "redis.call('publish', 'c', 'm') redis.call('set', KEYS[1], 1)" 1 k)x"),
              HasSubstr("OOM"));
  run("multi");
  run("publish c m");
  run_args({"eval", "#!lua\nredis.call('set', KEYS[1], 1)", "1", "k"});
  EXPECT_THAT(run("exec"), HasSubstr("OOM"));
  EXPECT_EQ(run("exists k"), "0");
}

}  // namespace
}  // namespace quorate::commands
