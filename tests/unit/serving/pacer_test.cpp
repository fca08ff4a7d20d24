#include "serving/pacer.h"

#include <gtest/gtest.h>

namespace quorate::serving {
namespace {

class PacerTest : public testing::Test {
 protected:
  // The pace after a while in which this many clients take turns, at this rate in all.
  Duration pace_with(int clients, int per_second) {
    const Duration gap = Duration(1s) / per_second;
    for (const Instant end = now_ + 30ms; now_ < end; now_ += gap) {
      pacer_.heard(clients * gap);
      pacer_.pace(500us, now_);
    }
    return pacer_.pace(500us, now_);
  }

  Pacer pacer_;
  Instant now_{1h};
};

TEST_F(PacerTest, RestsWhileManyIndependentClientsKeepItBusy) {
  EXPECT_EQ(pace_with(2000, 11'000), 500us);
  EXPECT_EQ(pace_with(2000, 500), 0us) << "a rest would gather nothing";
}

TEST_F(PacerTest, NeverHoldsUpClientsThatWaitForEachReply) {
  EXPECT_EQ(pace_with(2000, 11'000), 500us);
  for (const int rate : {100, 1000, 6000, 20'000}) EXPECT_EQ(pace_with(1, rate), 0us);
  EXPECT_EQ(pace_with(8, 20'000), 0us);
  EXPECT_EQ(pace_with(50, 60'000), 0us);
}

TEST_F(PacerTest, IsIdleOnlyAfterAWholeWindowWithNoRequest) {
  EXPECT_TRUE(pacer_.idle());
  pacer_.heard(1s);
  EXPECT_FALSE(pacer_.idle());
  pacer_.pace(500us, now_ + 10ms);
  EXPECT_FALSE(pacer_.idle());
  pacer_.pace(500us, now_ + 20ms);
  EXPECT_TRUE(pacer_.idle());
}

}  // namespace
}  // namespace quorate::serving
