#include "node/bus/pulse.h"

#include <gtest/gtest.h>

#include <thread>

#include "os/clock.h"

namespace quorate::node {
namespace {

// Times are made up; only the watched thread's processor time is real.
TEST(PulseTest, AThreadThatComputesIsStuckOnlyAfterManyTimeouts) {
  Pulse pulse(5s);
  const Instant start = os::now();
  pulse.beat(start);
  for (int second = 0; second < 60; ++second) {
    for (const std::clock_t before = std::clock(); std::clock() < before + 10;) continue;
    EXPECT_FALSE(pulse.check(start + second * 1s).stuck) << second;
  }
  EXPECT_TRUE(pulse.check(start + 60s).stuck);
  pulse.beat(start + 60s);
  EXPECT_FALSE(pulse.check(start + 61s).stuck);
}

TEST(PulseTest, AThreadThatWaitsIsStuckAfterOneTimeout) {
  Pulse pulse(5s);
  const Instant start = os::now();
  pulse.beat(start);
  std::thread([&] {
    // The watched thread computes until it is asleep in join().
    Instant now = start + 3s;
    for (int tries = 0; tries < 5 && !pulse.check(now += 6s).stuck; ++tries)
      std::this_thread::sleep_for(10ms * (1 << 2 * tries));
    EXPECT_TRUE(pulse.check(now).stuck);
  }).join();
}

}  // namespace
}  // namespace quorate::node
