#include "replication/health/surge.h"

#include <gtest/gtest.h>

namespace quorate::replication {
namespace {

class SurgeTest : public testing::Test {
 protected:
  // Carries so many bytes a millisecond, each with that delay, and returns whether that is then a surge.
  bool carry(std::uint64_t bytes, Duration delay, Duration length) {
    for (const Instant end = now + length; now < end; now += 25ms) {
      delivered = delivered + 25 * bytes;
      surge.observe(delivered, delivered + bytes * to_millis(delay), 5ms, now);
    }
    return surge.goes_on();
  }

  Instant now{1h};
  Offset delivered;
  Surge surge;
};

TEST_F(SurgeTest, ABurstExplainsItsOwnDelaysWhileItLasts) {
  EXPECT_FALSE(carry(1000, 1ms, 5s));
  EXPECT_TRUE(carry(20'000, 100ms, 100ms));
  EXPECT_TRUE(carry(20'000, 100ms, 60s));
  EXPECT_FALSE(carry(1000, 100ms, 1s));
}

TEST_F(SurgeTest, ADelayIsNotExplainedByAUsualRateOrALowOne) {
  EXPECT_FALSE(carry(100, 100ms, 1s));
  EXPECT_FALSE(carry(20'000, 1ms, 5s));
  EXPECT_FALSE(carry(20'000, 100ms, 100ms));
}

TEST_F(SurgeTest, ALargeValueNowAndThenIsNone) {
  for (int values = 0; values < 40; ++values) {
    EXPECT_FALSE(carry(12'000, values < 20 ? 0ms : 60ms, 25ms) && values >= 20) << values;
    carry(0, 0ms, 475ms);
  }
}

TEST_F(SurgeTest, NoSurgeLastsForEver) { EXPECT_FALSE(carry(20'000, 100ms, 90s)); }

}  // namespace
}  // namespace quorate::replication
