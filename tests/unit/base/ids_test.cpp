#include "base/ids.h"

#include <gtest/gtest.h>

namespace quorate {
namespace {

constexpr ClusterId kFirst(0x1234'5678'ff00'0001);

void expect_order(const ClusterSide& earlier, const ClusterSide& later) {
  EXPECT_TRUE(later.replaces(earlier));
  EXPECT_FALSE(earlier.replaces(later));
}

TEST(ClusterSide, TheLaterRecoveryReplacesTheEarlier) {
  const ClusterId low = successor_of(kFirst, 2), high = successor_of(kFirst, 8);
  expect_order({kFirst}, {low, 5});
  expect_order({high, 5}, {low, 6});
  expect_order({successor_of(high, 8), 5}, {low, 6});
  expect_order({low, 5}, {high, 5});
  EXPECT_FALSE((ClusterSide{ClusterId(7), 6}.replaces({low, 5})));
}

TEST(ClusterSide, ARecoveryWithNoTimeReplacesOnlyALowerCount) {
  const ClusterId low = successor_of(kFirst, 2), high = successor_of(kFirst, 8);
  expect_order({high}, {low, 5});
  expect_order({low, 5}, {successor_of(low, 2)});
}

}  // namespace
}  // namespace quorate
