#include "memory/data_ceiling.h"

#include <gtest/gtest.h>

namespace quorate::memory {
namespace {

constexpr std::int64_t kMebibyte = 1 << 20;

TEST(DataCeiling, IsPassedBetweenReadingsAndUntilThereIsRoomAgain) {
  DataCeiling ceiling;
  ceiling.measure(100 * kMebibyte, 20 * kMebibyte);
  EXPECT_FALSE(ceiling.is_passed_by(120 * kMebibyte));
  EXPECT_TRUE(ceiling.is_passed_by(121 * kMebibyte));
  ceiling.measure(121 * kMebibyte, -kMebibyte);
  EXPECT_TRUE(ceiling.is_passed_by(121 * kMebibyte));
  ceiling.measure(121 * kMebibyte, kMebibyte);
  EXPECT_FALSE(ceiling.is_passed_by(121 * kMebibyte));
}

TEST(DataCeiling, AShortageThatOthersCauseStopsOnlyACopyThatGrows) {
  DataCeiling ceiling;
  ceiling.measure(100 * kMebibyte, 20 * kMebibyte);
  ceiling.measure(100 * kMebibyte, -5 * kMebibyte);
  EXPECT_FALSE(ceiling.is_passed_by(100 * kMebibyte + 1000));
  EXPECT_TRUE(ceiling.is_passed_by(102 * kMebibyte));
}

}  // namespace
}  // namespace quorate::memory
