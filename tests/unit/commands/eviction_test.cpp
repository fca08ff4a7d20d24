#include <fmt/core.h>

#include "unit/commands/fixture.h"

namespace quorate::commands {
namespace {

using ::testing::StartsWith;

class EvictionTest : public CommandTest {
 protected:
  std::string put(const std::string& key, std::string_view expiry = "ex 1000") {
    return run(fmt::format("set {} {} {}", key, std::string(200, 'v'), expiry));
  }
  std::size_t count(const std::string& pattern) { return reply_to({"keys", pattern}).elements.size(); }
  void become_full() { memory_limit = db.used_bytes(); }
};

TEST_F(EvictionTest, NothingGoesByDefault) {
  for (int i = 0; i < 100; ++i) put(fmt::format("pos:{}", i));
  memory_limit = db.used_bytes() - 1;
  EXPECT_THAT(put("hold"), StartsWith("-OOM"));
  EXPECT_EQ(count("*"), 100);
}

TEST_F(EvictionTest, OnlyMatchingKeysWithAnExpiryGoAndNeverAToken) {
  executor.set_evictable_keys("tile:* pos:*");
  for (int i = 0; i < 300; ++i) {
    put(fmt::format("pos:cached:{}", i));
    put(fmt::format("pos:kept:{}", i), "");
    run(fmt::format("once pos:token:{{{0}}} 9000 incr {{{0}}}", i));
    run(fmt::format("hsetex pos:hash:{} ex 5 fields 1 f v", i));
  }
  become_full();
  int holds = 0;
  while (holds < 1000 && put(fmt::format("hold:{}", holds), "ex 1") == "OK") ++holds;
  EXPECT_THAT(put("hold:last"), StartsWith("-OOM"));
  EXPECT_EQ(count("pos:cached:*"), 0);
  EXPECT_GT(holds, 250);
  EXPECT_EQ(count("hold:*"), holds);
  for (const char* pattern : {"pos:kept:*", "pos:token:*", "pos:hash:*"})
    EXPECT_EQ(count(pattern), 300) << pattern;
  EXPECT_EQ(db.evicted_keys(), 300);
}

TEST_F(EvictionTest, KeysNearTheirExpiryGoFirst) {
  executor.set_evictable_keys("*");
  for (int i = 0; i < 1000; ++i) {
    put(fmt::format("soon:{}", i), "ex 10");
    put(fmt::format("late:{}", i));
  }
  become_full();
  for (int i = 0; i < 300; ++i) ASSERT_EQ(put(fmt::format("new:{}", i)), "OK");
  EXPECT_EQ(count("late:*"), 1000);
  EXPECT_THAT(count("soon:*"), ::testing::AllOf(::testing::Gt(600), ::testing::Lt(750)));
}

TEST_F(EvictionTest, AFewLargeKeysAreFoundAmongManyAndOneIsEnough) {
  executor.set_evictable_keys("cache:*");
  for (int i = 0; i < 60'000; ++i) run(fmt::format("set hold:{} v ex 1000", i));
  for (int i = 0; i < 3 * 5000; ++i) run(fmt::format("sadd cache:{} {:0100}", i % 3, i));
  for (int i = 0; i < 3; ++i) run(fmt::format("expire cache:{} 1000", i));
  become_full();
  for (int i = 0; i < 200; ++i) ASSERT_EQ(put(fmt::format("new:{}", i)), "OK");
  EXPECT_EQ(count("cache:*"), 2);
}

TEST_F(EvictionTest, AStoppedSlotIsLeftAloneAndAnEvictionFailsAWatch) {
  executor.set_evictable_keys("*");
  put("moving");
  put("watched");
  stopped = SlotSet(key_slot("moving"), key_slot("moving"));
  Client& watcher = client();
  watcher.run("watch watched");
  watcher.run("multi");
  memory_limit = 0;
  put("other", "");
  EXPECT_EQ(run("exists moving"), "1");
  EXPECT_EQ(run("exists watched"), "0");
  EXPECT_EQ(watcher.run("exec"), "nil");
}

TEST_F(EvictionTest, OnceAroundACommandThatFreesMemoryWorksWhileTheReserveLasts) {
  run("rpush {t}jobs a b c");
  memory_full = true;
  for (int i = 0; i < 2; ++i) EXPECT_EQ(run("once {t}1 9000 lpop {t}jobs"), R"("a")");
  EXPECT_EQ(run(R"x(once {t}2 9000 eval "return redis.call('lpop', KEYS[1])" 1 {t}jobs)x"), R"("b")");
  EXPECT_THAT(run(R"x(once {t}3 9000 eval "redis.call('lpush', KEYS[1], 1)" 1 {t}jobs)x"),
              StartsWith("-OOM"));
  EXPECT_THAT(run("once {t}3 9000 llen {t}jobs"), StartsWith("-OOM"));
  const auto pop_nothing = [&](int number) {
    return run(fmt::format("once {{t}}{:010000} 9000 lpop {{t}}none", number));
  };
  int tokens = 0;
  while (tokens < 5000 && pop_nothing(tokens) == "nil") ++tokens;
  EXPECT_THAT(tokens, ::testing::AllOf(::testing::Gt(1000), ::testing::Lt(2000)));
  EXPECT_THAT(pop_nothing(tokens), StartsWith("-OOM"));
  advance(9001);
  EXPECT_EQ(pop_nothing(tokens), "nil");
}

}  // namespace
}  // namespace quorate::commands
