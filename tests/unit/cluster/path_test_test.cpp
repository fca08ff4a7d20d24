#include "cluster/detection/path_test.h"

#include <gtest/gtest.h>

#include <functional>
#include <map>

#include "base/random.h"

namespace quorate::cluster {
namespace {

using enum PathTest::Finding;
using Path = std::function<Duration(std::size_t number)>;  // An echo's round trip.

constexpr Duration kEvery = 4ms;
constexpr Duration kLost = 1h;

PathTest::Finding examine(const Path& suspect, const Path& control, Duration floor = {},
                          std::size_t echoes = PathTest::kMaxEchoes) {
  PathTest test(5ms, floor);
  std::multimap<Instant, std::pair<PathTest::Path, std::size_t>> answers;
  for (Instant now{1s}; test.sent() < echoes; now += kEvery) {
    for (; !answers.empty() && answers.begin()->first <= now; answers.erase(answers.begin())) {
      const auto& [at, echo] = *answers.begin();
      test.answered(echo.first, echo.second, at);
    }
    if (const PathTest::Finding finding = test.judge(now); finding != kOpen) return finding;
    const std::size_t number = test.send(now);
    answers.insert({now + suspect(number), {PathTest::kSuspect, number}});
    answers.insert({now + control(number), {PathTest::kControl, number}});
  }
  return kOpen;
}

Path steady(Duration time) {
  return [time](std::size_t) { return time; };
}

Path loses_one_in(std::size_t count) {
  return [count](std::size_t number) -> Duration { return number % count == 1 ? kLost : 300us; };
}

Path stalls(Duration length, Duration every) {
  return [=](std::size_t number) {
    return std::max<Duration>(length - kEvery * static_cast<int>(number) % every, 300us);
  };
}

TEST(PathTest, ConvictsAPathThatAloneIsSlowOrLossy) {
  EXPECT_EQ(examine(steady(20ms), steady(300us)), kWorse);
  EXPECT_EQ(examine(steady(200ms), steady(20ms)), kWorse);
  EXPECT_EQ(examine(loses_one_in(10), steady(300us)), kWorse);
}

TEST(PathTest, AcquitsWhenBothPathsAreAlike) {
  EXPECT_EQ(examine(steady(300us), steady(300us)), kNoWorse);
  EXPECT_EQ(examine(steady(40ms), steady(30ms)), kNoWorse);
  EXPECT_EQ(examine(loses_one_in(15), loses_one_in(15)), kNoWorse);
}

TEST(PathTest, SlightLossEverywhereConvictsNoOne) {
  Random random(1);
  const Path lossy = [&](std::size_t) -> Duration { return random.chance(0.02) ? kLost : 300us; };
  for (int examination = 0; examination < 1000; ++examination) ASSERT_NE(examine(lossy, lossy), kWorse);
}

TEST(PathTest, OneStallThatBeginsDuringTheTestIsNoSlowness) {
  for (int first = 1; first < 40; ++first) {
    const Path stall = [first](std::size_t number) -> Duration {
      const int into = static_cast<int>(number) - first;
      return into < 0 ? 300us : std::max<Duration>(400ms - kEvery * into, 300us);
    };
    EXPECT_NE(examine(stall, steady(300us)), kWorse) << first;
  }
}

TEST(PathTest, NeitherOneStallNorDeathIsSlowness) {
  const Path stall = [](std::size_t number) {
    return std::max<Duration>(400ms - kEvery * static_cast<int>(number), 300us);
  };
  EXPECT_NE(examine(stall, steady(300us)), kWorse);
  EXPECT_NE(examine(steady(kLost), steady(300us)), kWorse);
}

// A shard whose longest wait in a typical second is 40 ms gives that floor.
constexpr Duration kFloorAmidNoise = 155ms;

TEST(PathTest, ConvictsAStutterBelowTheFloorByItsFourthStall) {
  EXPECT_EQ(examine(stalls(80ms, 100ms), stalls(15ms, 300ms), kFloorAmidNoise, 400ms / kEvery), kWorse);
}

TEST(PathTest, ConvictsAPlainDelayBelowTheFloorWithinASecond) {
  EXPECT_EQ(examine(steady(20ms), stalls(15ms, 300ms), kFloorAmidNoise, 1s / kEvery), kWorse);
}

TEST(PathTest, StallsThatAreSeldomOrSharedAreNoStutter) {
  EXPECT_NE(examine(stalls(80ms, 400ms), steady(300us), kFloorAmidNoise), kWorse);
  EXPECT_NE(examine(stalls(80ms, 100ms), stalls(60ms, 110ms), kFloorAmidNoise), kWorse);
}

TEST(PathTest, ASecondInWhichBriefStallsStrikeOneMachineMoreOftenIsNoPlainDelay) {
  EXPECT_NE(examine(stalls(20ms, 40ms), stalls(20ms, 100ms), kFloorAmidNoise, 1s / kEvery), kWorse);
}

TEST(PathTest, AnswersThatOvertakeEachOtherAfterAStallAreNoLosses) {
  PathTest test(5ms, 100ms);
  Instant now{1s};
  for (; test.sent() < 40; now += kEvery) test.answered(PathTest::kControl, test.send(now), now + 300us);
  for (std::size_t number = 1; number < 40; number += 2) test.answered(PathTest::kSuspect, number, now);
  EXPECT_EQ(test.judge(now + 1ms), kOpen);
  EXPECT_EQ(test.judge(now + 1s), kWorse);
}

}  // namespace
}  // namespace quorate::cluster
