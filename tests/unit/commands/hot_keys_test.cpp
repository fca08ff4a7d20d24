#include "commands/hot_keys.h"

#include "unit/commands/fixture.h"

namespace quorate::commands {
namespace {

TEST_F(CommandTest, HotKeysAreEstimatedAtAnyRateAndThenForgotten) {
  for (const int per_milli : {1, 40}) {
    for (int i = 0; i < 6000 * per_milli; ++i) {
      run(i % 5 == 0 ? "get hot" : i % 10 == 1 ? "incr warm" : "get {cold}" + std::to_string(i));
      if (i % per_milli == 0) advance(1);
    }
    const HotKeys::Report report = executor.hot_keys().report(2, executor.now());
    const double rate = 1000.0 * per_milli;
    EXPECT_NEAR(report.all.total(), rate, rate / 20);
    ASSERT_EQ(report.keys.size(), 2);
    EXPECT_EQ(report.keys[0].key, "hot");
    EXPECT_NEAR(report.keys[0].reads, rate / 5, rate / 30);
    EXPECT_EQ(report.keys[1].key, "warm");
    EXPECT_NEAR(report.keys[1].writes, rate / 10, rate / 40);
    EXPECT_EQ(report.slots[0].slot, key_slot("cold"));
  }
  advance(5001);
  EXPECT_EQ(run("quorate hotkeys"), R"(["node", [0, 0], "slots", [], "keys", []])");
}

TEST_F(CommandTest, AHotKeyIsNamedOnlyToAUserWhoMayReadIt) {
  for (int i = 0; i < 50; ++i) run("get secret"), run("get open");
  run("acl setuser watcher on nopass %R~open +get +quorate|hotkeys");
  run("auth watcher x");
  EXPECT_THAT(run("quorate hotkeys"),
              ::testing::AllOf(::testing::HasSubstr("open"), ::testing::HasSubstr("nil"),
                               ::testing::Not(::testing::HasSubstr("secret"))));
}

}  // namespace
}  // namespace quorate::commands
