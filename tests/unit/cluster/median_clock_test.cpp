#include "cluster/state/median_clock.h"

#include <gtest/gtest.h>

namespace quorate::cluster {
namespace {

TEST(MedianClock, FollowsTheReadingsThatAgree) {
  EXPECT_EQ(corrected_time(0ms, {30ms, 10ms, 20ms}, 3), 20ms);
  EXPECT_EQ(corrected_time(0ms, {1h, 10ms}, 2), 10ms);
  EXPECT_EQ(corrected_time(0ms, {-1h, 10ms}, 3), 10ms);
}

TEST(MedianClock, IsBoundedWhateverTheSilentHostsClocksSay) {
  const std::vector<TimeBounds> readings{{0ms, 0ms}, {8ms, 10ms}, {-3ms, 40ms}};
  EXPECT_EQ(bounds_of_median(readings, 3)->earliest, 0ms);
  EXPECT_EQ(bounds_of_median(readings, 3)->latest, 10ms);
  EXPECT_EQ(bounds_of_median(readings, 5)->earliest, -3ms);
  EXPECT_EQ(bounds_of_median(readings, 5)->latest, 40ms);
  EXPECT_FALSE(bounds_of_median(readings, 6));
}

TEST(MedianClock, MovesOnlyAsFarAsMostOfAllHosts) {
  EXPECT_EQ(corrected_time(0ms, {1h, 1h, 0ms}, 5), 0ms);
  EXPECT_EQ(corrected_time(0ms, {1h, 2h, 3h}, 5), 1h);
  EXPECT_EQ(corrected_time(0ms, {-1h, -2h, 0ms}, 3), -1h);
  EXPECT_EQ(corrected_time(0ms, {-1h, 1h}, 2), 0ms);
}

TEST(MedianClock, ARackThatIsALittleOffMovesNoOneByAnsweringFirst) {
  EXPECT_EQ(corrected_time(0ms, {0ms, 90ms, 90ms, 90ms}, 9), 0ms);
  EXPECT_EQ(corrected_time(90ms, {90ms, 90ms, 90ms, 0ms, 0ms, 0ms, 0ms, 0ms}, 9), 0ms);
}

TEST(MedianClock, AClockThatStraysSlowlyDragsNoOneWhileAThirdHostIsDown) {
  for (const Duration step : {-10ms, 10ms}) {
    Duration known = 0ms;
    for (int poll = 1; poll <= 1000; ++poll) known = corrected_time(known, {0ms, poll * step}, 3);
    EXPECT_EQ(known, 0ms);
  }
}

TEST(MedianClock, OnlyALoneHostFollowsItsOwnClock) {
  EXPECT_EQ(corrected_time(0ms, {200ms}, 3), 0ms);
  EXPECT_EQ(corrected_time(0ms, {1h}, 2), 0ms);
  EXPECT_EQ(corrected_time(0ms, {1h}, 1), 1h);
}

TEST(MedianClock, AGuessBetweenTwoIsTheEarliestThatHasNotPassed) {
  EXPECT_EQ(guessed_time({1h, 0ms, 1ms}, 1h, std::nullopt), 1ms);
  EXPECT_EQ(guessed_time({1h, 0ms}, 1h, -1min), 0ms);
  EXPECT_EQ(guessed_time({-1h, 0ms}, -1h, -1min), 0ms);
  EXPECT_EQ(guessed_time({-1h, 0ms}, 0ms, std::nullopt), 0ms);
}

TEST(MedianClock, ADisputedGuessNeedsMostOfAllHosts) {
  const std::vector<Duration> readings{0ms, 0ms, 1h, 1h, 1h};
  EXPECT_FALSE(settles_median(readings, 9));
  EXPECT_FALSE(can_tell_time(1h, readings, 9, -1min));
  EXPECT_TRUE(can_tell_time(1h, readings, 9, 1min));
  EXPECT_TRUE(settles_median(readings, 5));
  EXPECT_TRUE(settles_median({1h, 0ms, 300ms}, 3));
  EXPECT_FALSE(settles_median({1h, 0ms}, 3));
}

TEST(MedianClock, UnderHalfOfAllHostsOverruleNoOne) {
  EXPECT_FALSE(can_tell_time(-30s, {-30s, -30s, -30s, 0ms, 0ms}, 9, -1min));
  EXPECT_FALSE(can_tell_time(-1h, {-1h, -1h, -1h}, 9, -1min));
  EXPECT_TRUE(can_tell_time(0ms, {0ms, 0ms, 0ms}, 9, -1min));
}

TEST(MedianClock, OneClockThatIsAheadStopsNoOne) {
  EXPECT_TRUE(can_tell_time(0ms, {0ms, 0ms, 2s}, 4, -1min));
  EXPECT_FALSE(can_tell_time(0ms, {0ms, 2s}, 3, -1min));
  EXPECT_FALSE(can_tell_time(0ms, {-2s, 0ms, 0ms}, 4, -1min));
}

}  // namespace
}  // namespace quorate::cluster
