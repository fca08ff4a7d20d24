// No script ends its node or holds it for long, and a sound one is not stopped.
#include <fmt/core.h>

#include "unit/commands/fixture.h"

namespace quorate::commands {
namespace {

using ::testing::AnyOf;
using ::testing::HasSubstr;

class ScriptLimitsTest : public CommandTest {
 protected:
  std::string eval(const std::string& body) { return run_args({"eval", body, "1", "k"}); }
};

TEST_F(ScriptLimitsTest, NoTablePassesForAReadOnlyView) {
  for (const char* index : {"1", "true", "string.rep('x', 99)", "{1, 2}", "function() return KEYS end"}) {
    EXPECT_EQ(eval(fmt::format("local t = setmetatable({{}}, {{__frozen = true, __index = {}}}) "
                               "rawset(t, 1, 7) for _, v in pairs(t) do return v end",
                               index)),
              "7");
  }
}

TEST_F(ScriptLimitsTest, TheLimitOfMemoryMayStrikeAnywhere) {
  for (const char* work : {
           "coroutine.wrap(function(...) return ... end)(unpack(batch))",
           "coroutine.resume(coroutine.create(function(...) coroutine.yield(...) end), unpack(batch))",
           "local function f() return coroutine.wrap(f)() end pcall(f)",
           "coroutine.wrap(function() xpcall(error, error) coroutine.resume(coroutine.running()) end)()",
           "cjson.decode(cjson.encode({batch, {a = 'b'}}))",
           "cmsgpack.unpack(cmsgpack.pack({batch, {a = 'b'}}))",
           "struct.unpack('c0', struct.pack('Bc0', 3, 'abc'):sub(2) .. bit.tohex(1), 1 + #batch)",
           "table.sort(batch) table.concat(batch, ','):gsub('%d+', tostring):format()",
           "loadstring('return function(...) return {...} end')()(unpack(batch))",
           "for _ in pairs(_G) do end redis.call('rpush', KEYS[1], unpack(batch)) redis.call('del', KEYS[1])",
       }) {
    const std::string body = fmt::format(
        "local batch = {{}} for i = 1, 300 do batch[i] = i end pcall(function() {} end) return 1", work);
    int stopped_runs = 0;
    for (std::size_t limit = 30'000; limit < 120'000; limit += 499) {
      executor.options().script_memory = limit;
      run("script flush");
      const std::string reply = eval(body);
      ASSERT_THAT(reply, AnyOf("1", HasSubstr("bytes of memory"))) << work;
      stopped_runs += reply != "1";
    }
    EXPECT_GT(stopped_runs, 0) << work;
  }
}

TEST_F(ScriptLimitsTest, JsonIsMeasuredWithItsPaddingAndEscapes) {
  executor.options().script_memory = 4 << 20;
  const std::string sparse = "local t = {} for i = 1, 300000, 1000 do t[i] = 1 end ";
  // The library's buffer is outside the interpreter, so only the guard can stop these before the function.
  for (const std::string& value : {"cjson.encode_sparse_array(false, 1000) " + sparse + "t = {t, t, t, t",
                                   std::string("local t = {string.rep('\\0', 800000)")}) {
    EXPECT_THAT(eval(value + ", type} cjson.encode(t)"), HasSubstr("bytes of memory")) << value;
  }
  EXPECT_THAT(eval("return cjson.encode({[1e9] = 1})"), HasSubstr("excessively sparse"));
  EXPECT_EQ(eval("cjson.encode_sparse_array(true) return cjson.encode({[1e9] = 1})"),
            R"("{"1000000000":1}")");
}

TEST_F(ScriptLimitsTest, TheTimeIsCheckedOftenWhileThereAreLongStrings) {
  clock_step = 10ms;
  for (const char* form : {"{} {}", "{} coroutine.wrap(function() {} end)()",
                           "local s coroutine.wrap(function() {:.0} s = string.rep('x', 2^24) end)() {}"}) {
    const std::string loop = "for i = 1, 1000 do if s > s then break end end";
    EXPECT_THAT(eval(fmt::format(fmt::runtime(form), "local s = 'x' for i = 1, 24 do s = s .. s end", loop)),
                HasSubstr("limit of 1000 ms"))
        << form;
  }
}

TEST_F(ScriptLimitsTest, GarbageDoesNotStopASoundScript) {
  executor.options().script_memory = 8 << 20;
  for (const char* garbage : {"local s = piece .. i", "string.rep('y', 200000 + i)",
                              "coroutine.wrap(function() return piece .. i end)()"}) {
    EXPECT_EQ(eval(fmt::format("local piece, kept = string.rep('x', 100000), {{}} "
                               "for i = 1, 60 do kept[i] = i .. piece end "
                               "for i = 1, 200 do {} end return #kept",
                               garbage)),
              "60")
        << garbage;
  }
}

TEST_F(ScriptLimitsTest, ALoopThatResumesOftenIsStopped) {
  clock_step = 20ms;
  for (const char* body : {
           "local f = coroutine.wrap(function() while true do coroutine.yield() end end) for i = 1, 1e5 do "
           "f() end",
           "local c = coroutine.create(function() end) for i = 1, 1e5 do coroutine.resume(c) end",
       }) {
    EXPECT_THAT(eval(body), HasSubstr("limit of 1000 ms")) << body;
  }
}

TEST_F(ScriptLimitsTest, ACollectionBetweenTwoCallsLeavesTheFrameWhole) {
  executor.options().script_memory = 4 << 20;
  run_args({"set", "k", std::string(1'100'000, 'x')});
  run_args({"set", "{k}2", std::string(1'100'000, 'y')});
  for (int count = 60; count < 190; count += 5) {
    std::string names = "v0";
    for (int i = 1; i < count; ++i) names += fmt::format(", v{}", i);
    ASSERT_EQ(eval(fmt::format("local docs = {{}} table.insert(docs, redis.call('get', 'k')) "
                               "table.insert(docs, redis.call('get', '{{k}}2')) local {} "
                               "redis.call('rpush', '{{k}}3', #docs) return #docs",
                               names)),
              "2");
  }
}

TEST_F(ScriptLimitsTest, AVerbatimFormatHasThreeBytes) {
  run("hello 3");
  for (const char* format : {"", "t", "txt", "longer", "clé", "日本語"}) {
    EXPECT_EQ(
        eval(fmt::format("return {{{{verbatim_string = {{format = '{}', string = 'hi'}}}}, 7}}", format))
            .ends_with(", 7]"),
        true)
        << format;
  }
}

}  // namespace
}  // namespace quorate::commands
