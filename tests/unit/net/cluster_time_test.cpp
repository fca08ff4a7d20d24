#include "os/cluster_time.h"

#include <gtest/gtest.h>

#include <cstdlib>

namespace quorate::os {
namespace {

TEST(ClusterTime, TheSayOfAMachinesClockFadesWithNoJump) {
  constexpr std::int64_t kMedian = 1'800'000'000'000'000;
  for (std::int64_t error = -300'000; error <= 300'000; error += 100) {
    const std::int64_t time = time_between(kMedian + error, kMedian);
    ASSERT_TRUE(std::abs(error) > 10'000 || time == kMedian + error) << error;
    ASSERT_TRUE(std::abs(error) < 20'000 || time == kMedian) << error;
    ASSERT_LE(std::abs(time_between(kMedian + error + 100, kMedian) - time), 100) << error;
  }
}

}  // namespace
}  // namespace quorate::os
