#include "unit/commands/fixture.h"

namespace quorate::commands {
namespace {

using PubSubTest = CommandTest;

TEST_F(PubSubTest, MessagesReachChannelsPatternsAndOtherNodes) {
  Client& listener = client();
  EXPECT_EQ(listener.run("subscribe news"), R"(["subscribe", "news", 1])");
  EXPECT_EQ(listener.run("psubscribe n*"), R"(["psubscribe", "n*", 2])");
  EXPECT_THAT(listener.run("get k"), ::testing::StartsWith("-ERR Can't execute 'get'"));
  EXPECT_EQ(run("publish news hi"), "2");
  EXPECT_EQ(listener.take_reply(), R"(["message", "news", "hi"] | ["pmessage", "n*", "news", "hi"])");
  executor.deliver("nearby", "far");
  EXPECT_EQ(listener.take_reply(), R"(["pmessage", "n*", "nearby", "far"])");
  EXPECT_THAT(broadcasts, ::testing::ElementsAre("news:hi"));
  listener.run("reset");
  EXPECT_EQ(run("publish news hi"), "0");
}

TEST_F(PubSubTest, AClientsOwnMessageFollowsItsReply) {
  for (const char* line : {"hello 3", "subscribe c", "multi", "publish c m", "ping"}) run(line);
  EXPECT_EQ(run("exec"), R"([1, PONG] | ["message", "c", "m"])");
}

TEST_F(PubSubTest, AScriptThatIsUndoneHasPublishedNothing) {
  Client& listener = client();
  listener.run("subscribe news");
  EXPECT_THAT(
      run(R"(eval "redis.call('publish', 'news', 'x') local t = 'x' while true do t = t .. t end" 0)"),
      ::testing::StartsWith("-ERR"));
  EXPECT_EQ(listener.take_reply(), "");
  EXPECT_THAT(broadcasts, ::testing::IsEmpty());
}

TEST_F(PubSubTest, ShardSubscriptionsEndWithTheirSlot) {
  Client& listener = client();
  listener.run("ssubscribe a");
  listener.run("ssubscribe b");
  EXPECT_EQ(run("spublish a hi"), "1");
  EXPECT_EQ(listener.take_reply(), R"(["smessage", "a", "hi"])");
  serve(Tenure(1), SlotSet(key_slot("b"), key_slot("b")));
  EXPECT_EQ(listener.take_reply(), R"(["sunsubscribe", "a", 1])");
  EXPECT_EQ(listener.run("ssubscribe a"), "-MOVED");
  EXPECT_EQ(run("pubsub shardchannels"), R"(["b"])");
}

}  // namespace
}  // namespace quorate::commands
