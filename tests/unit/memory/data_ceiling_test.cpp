#include "memory/data_ceiling.h"

#include <gtest/gtest.h>

namespace quorate::memory {
namespace {

constexpr std::int64_t kMega = 1 << 20;

TEST(DataCeiling, IsPassedBetweenReadingsAndUntilThereIsRoomAgain) {
  DataCeiling ceiling;
  ceiling.measure(100 * kMega, 20 * kMega);
  EXPECT_FALSE(ceiling.is_passed_by(120 * kMega));
  EXPECT_TRUE(ceiling.is_passed_by(121 * kMega));
  ceiling.measure(121 * kMega, -kMega);
  EXPECT_TRUE(ceiling.is_passed_by(121 * kMega));
  ceiling.measure(121 * kMega, kMega);
  EXPECT_FALSE(ceiling.is_passed_by(121 * kMega));
}

TEST(DataCeiling, AShortageThatOthersCauseStopsOnlyACopyThatGrows) {
  DataCeiling ceiling;
  ceiling.measure(100 * kMega, 20 * kMega);
  ceiling.measure(100 * kMega, -5 * kMega);
  EXPECT_FALSE(ceiling.is_passed_by(100 * kMega + 1000));
  EXPECT_TRUE(ceiling.is_passed_by(102 * kMega));
}

}  // namespace
}  // namespace quorate::memory
