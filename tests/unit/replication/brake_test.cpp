#include "replication/brake.h"

#include <gtest/gtest.h>

namespace quorate::replication {
namespace {

constexpr std::uint64_t kMegabyte = 1 << 20;

struct Outcome {
  std::uint64_t written = 0;
  Duration longest_hold{};
};

// Ten seconds of writers that would add a megabyte each millisecond, beside work that handles this much in
// each.
Outcome write_beside(std::uint64_t handled, std::uint64_t repeated = 0) {
  Brake brake(Options(), {});
  Outcome outcome;
  Offset limit = kNoWriteLimit;
  const Instant start = Instant() + 1s;
  for (Instant now = start, open_at = now; now < start + 10s; now += 1ms) {
    if (Offset(outcome.written) <= limit) outcome.written += kMegabyte, open_at = now;
    outcome.longest_hold = std::max(outcome.longest_hold, now - open_at);
    brake.handled(handled, repeated);
    limit = brake.write_limit(Offset(outcome.written), now);
  }
  return outcome;
}

TEST(Brake, WorkThatGainsOnTheStreamHoldsNoWrite) {
  EXPECT_EQ(write_beside(2 * kMegabyte).longest_hold, 0ms);
}

TEST(Brake, TheStreamGrowsByHalfOfWhatSlowerWorkHandles) {
  const Outcome outcome = write_beside(kMegabyte / 10);
  EXPECT_GT(outcome.written, 500 * kMegabyte);
  EXPECT_LT(outcome.written, 500 * kMegabyte + Options().backlog_bytes / 4);
}

TEST(Brake, RepeatedNamesMakeNoRoomForTheStream) {
  const Outcome outcome = write_beside(kMegabyte, kMegabyte - kMegabyte / 10);
  EXPECT_GT(outcome.written, 500 * kMegabyte);
  EXPECT_LT(outcome.written, 500 * kMegabyte + Options().backlog_bytes / 4);
}

TEST(Brake, WorkOnASlowLinkGainsOnTheStream) {
  const Outcome outcome = write_beside(kMegabyte / 100);
  EXPECT_LT(outcome.written, 52 * kMegabyte + Options().backlog_bytes / 8);
  EXPECT_LE(outcome.longest_hold, 200ms);
}

// The next write passes in the tick that follows.
TEST(Brake, NoWriteWaitsForLong) { EXPECT_EQ(write_beside(2'100).longest_hold + 1ms, Brake::kLongestHold); }

// The one write that passes after each hold is already more than it handles.
TEST(Brake, ItLetsGoOfWorkThatIsOutrunAllTheSame) {
  const Outcome outcome = write_beside(2'100);
  EXPECT_GT(outcome.written, 6'900 * kMegabyte);
  EXPECT_LT(outcome.written, 7'100 * kMegabyte);
}

TEST(Brake, WorkThatHasStalledHoldsNoWrite) { EXPECT_EQ(write_beside(0).longest_hold, 0ms); }

}  // namespace
}  // namespace quorate::replication
