#include "node/bus/watchdog.h"

#include <gtest/gtest.h>

#include <thread>

#include "os/clock.h"

namespace quorate::node {
namespace {

// Times are made up; only the watched thread's processor time is real.
TEST(WatchdogTest, AThreadThatComputesIsStuckOnlyAfterManyTimeouts) {
  Watchdog watchdog(5s);
  const Instant start = os::now();
  watchdog.beat(start);
  for (int second = 0; second < 60; ++second) {
    for (const std::clock_t before = std::clock(); std::clock() < before + 10;) continue;
    EXPECT_FALSE(watchdog.check(start + second * 1s).stuck) << second;
  }
  EXPECT_TRUE(watchdog.check(start + 60s).stuck);
  watchdog.beat(start + 60s);
  EXPECT_FALSE(watchdog.check(start + 61s).stuck);
}

TEST(WatchdogTest, AThreadThatWaitsIsStuckAfterOneTimeout) {
  Watchdog watchdog(5s);
  const Instant start = os::now();
  watchdog.beat(start);
  std::thread([&] {
    // The watched thread computes until it is asleep in join().
    Instant now = start + 3s;
    watchdog.check(now);  // The first sample has none to be compared with.
    bool stuck = false;
    for (int tries = 0; tries < 5 && !stuck; ++tries) {
      std::this_thread::sleep_for(10ms * (1 << 2 * tries));
      stuck = watchdog.check(now += 6s).stuck;
    }
    EXPECT_TRUE(stuck);
  }).join();
}

}  // namespace
}  // namespace quorate::node
