#include "gateway/core/script_text.h"

#include <gtest/gtest.h>

namespace quorate::gateway {
namespace {

TEST(ScriptText, OneThatSpellsOutOtherCommandsDoesNotPublish) {
  for (const char* text :
       {"return 1", "redis.call('GET', KEYS[1])", "redis.pcall (\n\"sort_ro\" )", "pcall(f)"})
    EXPECT_EQ(may_publish(text), Publishes::kNo) << text;
  EXPECT_EQ(may_publish("redis.call('Publish', 'a', 'b')"), Publishes::kYes);
}

TEST(ScriptText, OneThatWorksOutACommandMayPublish) {
  for (const char* text : {"redis.call('get', 'a') redis.call(unpack(c))", "redis.pcall('pub' .. x)",
                           "local run = redis.call", "redis[x]('a')", "redis.call('get"})
    EXPECT_EQ(may_publish(text), Publishes::kPerhaps) << text;
}

}  // namespace
}  // namespace quorate::gateway
