// A read waits for the disks only if its footprint meets that of an unsynced write.
#include "unit/commands/fixture.h"

namespace quorate::commands {
namespace {

class FootprintTest : public CommandTest {
 protected:
  bool meets(std::string_view write, std::string_view read) {
    run(read);  // A script is stored when it first runs.
    run(write);
    const auto written = last_footprint;
    EXPECT_NE(last_entries, "") << write;
    run(read);
    if (!written || !last_footprint) return true;
    return std::ranges::find_first_of(*written, *last_footprint) != written->end();
  }
};

TEST_F(FootprintTest, AReadMeetsTheWritesThatItMayHaveSeen) {
  EXPECT_TRUE(meets("set {t}a 1", "mget {t}b {t}a"));
  EXPECT_TRUE(meets("rename {t}a {t}b", "exists {t}a"));
  EXPECT_TRUE(meets("del {t}b", "get {t}b"));
  EXPECT_TRUE(meets(R"x(eval "redis.call('set', '{t}unnamed', 1)" 1 {t}a)x", "set {t}unnamed 2 nx"));
  EXPECT_TRUE(meets("set {t}unnamed 3", R"x(eval_ro "return redis.call('get', '{t}unnamed')" 1 {t}a)x"));
  EXPECT_TRUE(meets("set {t}weight1 3", "sort_ro {t}list by {t}weight*"));
  EXPECT_TRUE(meets("set {t}weight2 3", "sort {t}list by {t}weight*"));
  EXPECT_TRUE(meets("set a 1", "dbsize"));
  EXPECT_TRUE(meets("flushall", "get a"));
}

TEST_F(FootprintTest, ItMeetsNoOthers) {
  EXPECT_FALSE(meets("set {t}a 1", "get {t}b"));
  EXPECT_FALSE(meets(R"x(eval "redis.call('incr', KEYS[1])" 1 {t}a)x", "hgetall {t}b"));
  EXPECT_FALSE(meets("set {t}b 1", "set {t}a 2 nx"));
}

}  // namespace
}  // namespace quorate::commands
