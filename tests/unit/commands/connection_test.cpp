#include "unit/commands/fixture.h"

namespace quorate::commands {
namespace {

using ::testing::HasSubstr;
using ::testing::StartsWith;

TEST_F(CommandTest, NamesMatchInAnyCase) {
  EXPECT_EQ(run("PiNg"), "PONG");
  EXPECT_EQ(run("command COUNT x"), "-ERR wrong number of arguments for 'command|count' command");
  EXPECT_EQ(run("pin a b"), "-ERR unknown command 'pin', with args beginning with: 'a' 'b' ");
  EXPECT_EQ(run("pubsub what"), "-ERR unknown subcommand 'what'. Try PUBSUB HELP.");
  EXPECT_THAT(run("pubsub help"), HasSubstr("NUMSUB [channel ...]"));
}

TEST_F(CommandTest, HelloSwitchesTheProtocolAndResetSwitchesItBack) {
  EXPECT_EQ(run("hello 4"), "-NOPROTO unsupported protocol version");
  EXPECT_THAT(run("hello 3 setname me"), StartsWith(R"({"server": "redis")"));
  EXPECT_THAT(run("hello"), HasSubstr(R"("proto": 3)"));
  EXPECT_EQ(run("reset"), "RESET");
  EXPECT_THAT(run("hello"), HasSubstr(R"("proto", 2)"));
}

TEST_F(CommandTest, TheWholeTableIsDescribedInWellFormedReplies) {
  for (const char* protocol : {"2", "3"}) {
    reply_to({"hello", protocol});
    const auto count = static_cast<std::size_t>(reply_to({"command", "count"}).integer);
    EXPECT_EQ(reply_to({"command"}).elements.size(), count);
    EXPECT_EQ(reply_to({"command", "docs"}).elements.size(), 2 * count);
  }
  EXPECT_THAT(run("command info watch"),
              StartsWith(R"([["watch", -2, [noscript, fast, no_multi], 1, -1, 1, )"));
}

}  // namespace
}  // namespace quorate::commands
