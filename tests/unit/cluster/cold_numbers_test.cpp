#include "cluster/state/cold_numbers.h"

#include <gtest/gtest.h>

#include "cluster/state/record.h"

namespace quorate::cluster {
namespace {

constexpr std::uint64_t kMillisAt2026 = 1'767'225'600'000, kMillisPerYear = 31'557'600'000;

// Release 0.2.1 added a thousand millions at each recovery, and a hundred for each second since the one
// before.
TEST(ColdNumbers, ARecoveryPassesWhatTheLastReleaseIssuedOnAnotherSide) {
  Random random(1);
  for (const std::uint64_t years : {0, 1, 10, 100}) {
    const std::uint64_t now_ms = kMillisAt2026 + years * kMillisPerYear;
    const std::uint64_t issued =
        170 * 1'000'000'000ULL + (now_ms - kMillisAt2026) / 10 + 5000 * kBallotsPerColdStart;
    EXPECT_GT(number_for_recovery(1, now_ms, random), issued);
  }
}

TEST(ColdNumbers, NumbersRiseWhateverTheClockSays) {
  Random random(2);
  for (int round = 0; round < 100'000; ++round) {
    const std::uint64_t top = random.below(800'000'000'000);
    const std::uint64_t unix_ms =
        random.chance(0.5) ? random() >> random.below(64) : top * 10 - random.below(2'000'000);
    for (const auto number_for : {number_for_cold_renewal, number_for_recovery}) {
      const std::uint64_t number = number_for(top, unix_ms, random);
      ASSERT_GT(number, top);
      ASSERT_TRUE(follows_clock(number) || million_of(number) > top);
      ASSERT_LT(make_epoch(number, ShardId(kMaxShards - 1)).value, 1ULL << 53);
    }
  }
}

TEST(ColdNumbers, ARecoveryPassesRebootsThatItMissedAfterAClockWasAhead) {
  Random random(4);
  const std::uint64_t now_ms = kMillisAt2026 + kMillisPerYear;
  for (const std::uint64_t ahead_ms : {60'000, 3'600'000, 86'400'000}) {
    const std::uint64_t seen = number_for_recovery(1, now_ms + ahead_ms, random);
    std::uint64_t issued = seen;
    for (int reboot = 0; reboot < 900; ++reboot) issued = number_for_cold_renewal(issued, now_ms, random);
    EXPECT_GT(number_for_recovery(seen, now_ms, random), issued) << ahead_ms;
  }
}

TEST(ColdNumbers, TheFirstRecoveryPassesRestartsThatItMissedWhateverTheirClocksSaid) {
  Random random(5);
  for (const std::uint64_t years : {1, 12, 173, 500}) {
    std::uint64_t issued = 1;
    for (int reboot = 0; reboot < 900; ++reboot) {
      const auto number_for = reboot % 2 == 0 ? number_for_unproved_renewal : number_for_cold_renewal;
      issued = number_for(issued, kMillisAt2026 + years * kMillisPerYear, random);
    }
    EXPECT_GT(number_for_recovery(1, kMillisAt2026, random), issued) << years;
  }
}

TEST(ColdNumbers, AClusterThatWasNeverRecoveredKeepsShortEpochs) {
  Random random(3);
  EXPECT_EQ(million_of(number_for_cold_renewal(40, kMillisAt2026 + kMillisPerYear, random)),
            kBallotsPerColdStart);
}

}  // namespace
}  // namespace quorate::cluster
