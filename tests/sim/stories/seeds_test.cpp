// Random faults: a fixed set of seeds, and every seed that has ever failed.
#include <gtest/gtest.h>

#include "sim/plan.h"
#include "sim/trial.h"

namespace quorate::sim {
namespace {

void expect_pass(std::uint64_t seed, unsigned nodes = 0) {
  const Verdict verdict = run_trial(seed, nodes);
  EXPECT_FALSE(verdict.violation) << fmt::format("simulate --seed {}{}: {}", seed,
                                                 nodes == 0 ? "" : fmt::format(" --nodes {}", nodes),
                                                 verdict.violation->kind);
  EXPECT_GT(verdict.answers, 0) << seed;
}

TEST(Seeds, SmallClusters) {
  for (std::uint64_t seed = 1; seed <= 200; ++seed) expect_pass(seed);
}

TEST(Seeds, TheOtherMixes) {
  for (std::uint64_t mix = 1; mix < kMixes; ++mix) {
    for (std::uint64_t seed = 1; seed <= 40; ++seed) expect_pass(mix * kSeedsPerMix + seed);
  }
}

TEST(Seeds, LargerClusters) {
  for (std::uint64_t seed = 1; seed <= 4; ++seed) expect_pass(seed, 60);
}

// A seed keeps its cluster, settings and kinds of fault as the code changes, though not its exact timing.
TEST(Seeds, ThoseThatOnceFailed) {
  for (const std::uint64_t seed : {
#include "sim/failed_seeds.inc"
       }) {
    expect_pass(seed);
  }
}

TEST(Seeds, ReplayExactly) {
  for (std::uint64_t seed = 1; seed <= 10; ++seed) {
    EXPECT_EQ(run_trial(seed).fingerprint, run_trial(seed).fingerprint);
  }
  EXPECT_NE(run_trial(1).fingerprint, run_trial(2).fingerprint);
}

}  // namespace
}  // namespace quorate::sim
