// Seeded nonsense for every command and every Lua library function. Each must give one well-formed reply, and
// the follower must stay identical; a sanitizer's build checks the rest.
#include <absl/strings/ascii.h>
#include <fmt/core.h>

#include "commands/table.h"
#include "unit/commands/fixture.h"

namespace quorate::commands {
namespace {

std::vector<std::string> words_of(std::string_view text) {
  std::vector<std::string> words(1);
  for (const char c : text) {
    if (absl::ascii_isalpha(c)) {
      words.back().push_back(c);
    } else if (!words.back().empty()) {
      words.emplace_back();
    }
  }
  return words;
}

TEST_F(CommandTest, EveryCommandSurvivesOddArguments) {
  const std::vector<std::string> odd = {"{k}string",
                                        "{k}list",
                                        "{k}hash",
                                        "{k}set",
                                        "{k}zset",
                                        "{k}stream",
                                        "{k}none",
                                        "",
                                        "0",
                                        "1",
                                        "1",
                                        "2",
                                        "-1",
                                        "100",
                                        "1.5",
                                        "inf",
                                        "(1",
                                        "*",
                                        "$",
                                        ">",
                                        "-",
                                        "+",
                                        "1-1",
                                        "g",
                                        "m",
                                        "9223372036854775807",
                                        "-9223372036854775808",
                                        "get",
                                        "eval"};
  executor.options().max_reply_bytes = 1 << 16;
  Random random(1);
  for (const Command& command : executor.commands()) {
    if (command.has(kAdmin) || command.name.ends_with("subscribe")) continue;
    for (const char* line :
         {"reset", "flushall", "set {k}string 1", "rpush {k}list m 1", "hset {k}hash m 1", "sadd {k}set m 1",
          "geoadd {k}zset 1 1 m", "xadd {k}stream 1-1 m 1", "xgroup create {k}stream g 0"}) {
      run(line);
    }
    const std::vector<std::string> keywords = words_of(command.usage);
    const std::string_view container = container_name(command);
    for (int round = 0; round < 300; ++round) {
      std::vector<std::string> args = {std::string(container)};
      if (container != command.name) args.emplace_back(command.name.substr(container.size() + 1));
      const std::size_t size = command.arity > 0 ? command.arity : random.below(5) - command.arity;
      while (args.size() < size) {
        const bool key = static_cast<int>(args.size()) == command.keys.first;
        args.push_back(!key && random.chance(0.25) ? keywords[random.below(keywords.size())]
                                                   : odd[random.below(key ? 7 : odd.size())]);
      }
      Client& session = client();
      session.protocol = round % 2 == 0 ? resp::Protocol::kResp2 : resp::Protocol::kResp3;
      const std::string reply = session.run_args(args);
      ASSERT_EQ(reply.empty(), session.blocked != nullptr) << ::testing::PrintToString(args);
      executor.close(session);
    }
  }
}

TEST_F(CommandTest, EveryLuaFunctionSurvivesOddArguments) {
  constexpr std::string_view kScript = R"(
    local loop = {}
    loop[1] = loop
    local odd = {0, 1, -1, 2^31, -2^31, 2^53, 0/0, 1/0, '', 'a', '%', '[', '(()', '%b', '%f[', '%s%d', 'c0', '>i33s',
                 '!3', '\220\255\255', '{"a":', {}, {1, 'a'}, {err = 1}, {map = loop}, loop, true, type, _G}
    local random = math.random
    math.randomseed(1)
    for _ = 1, 300 do pcall(ARGV[1] == '_G' and _G[ARGV[2]] or _G[ARGV[1]][ARGV[2]],
                            unpack({odd[random(#odd)], odd[random(#odd)], odd[random(#odd)]}, 1, random(0, 3))) end
    return 'survived')";
  const std::string list =
      "local names = {} for name, value in pairs(_G[ARGV[1]]) do "
      "if type(value) == 'function' then names[#names + 1] = name end end table.sort(names) return names";
  executor.options().script_memory = 8 << 20;
  for (const char* library :
       {"_G", "string", "table", "math", "coroutine", "bit", "cjson", "cmsgpack", "struct", "redis"}) {
    const resp::Reply names = reply_to({"eval", list, "0", library});
    ASSERT_FALSE(names.elements.empty()) << library;
    for (const resp::Reply& name : names.elements) {
      EXPECT_THAT(run_args({"eval", std::string(kScript), "0", library, name.text}),
                  ::testing::AnyOf(R"("survived")", ::testing::HasSubstr("bytes of memory")))
          << library << "." << name.text;
    }
  }
}

}  // namespace
}  // namespace quorate::commands
