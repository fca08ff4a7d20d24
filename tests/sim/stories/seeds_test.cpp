// Random faults: a fixed set of seeds, and every seed that has ever failed.
#include <gtest/gtest.h>

#include <map>

#include "sim/plan.h"
#include "sim/sickness.h"
#include "sim/stories/story.h"
#include "sim/trial.h"

namespace quorate::sim {
namespace {

void expect_pass(const Plan& plan) {
  const Verdict verdict = run_trial(plan);
  EXPECT_FALSE(verdict.violation) << fmt::format("{}: simulate --plan '{}'", verdict.violation->kind,
                                                 to_text(verdict.plan));
  EXPECT_GT(verdict.answers, 0) << plan.seed;
}

TEST(Seeds, SmallClusters) {
  for (std::uint64_t seed = 1; seed <= 200; ++seed) expect_pass(draw_plan(seed));
}

TEST(Seeds, TheOtherMixes) {
  for (std::uint64_t mix = 1; mix < kMixes; ++mix) {
    for (std::uint64_t seed = 1; seed <= 40; ++seed) expect_pass(draw_plan(mix * kSeedsPerMix + seed));
  }
}

TEST(Seeds, WithAFeedOfChanges) {
  for (std::uint64_t seed = 1; seed <= 60; ++seed) {
    Plan plan = draw_plan(seed % kMixes * kSeedsPerMix + seed);
    plan.followed = true;
    expect_pass(plan);
  }
}

TEST(Seeds, LargerClusters) {
  for (std::uint64_t seed = 1; seed <= 4; ++seed) expect_pass(draw_plan(seed, 60));
}

constexpr const char* kFailedPlans[] = {
#include "sim/failed_plans.inc"
};

using Plans = ::testing::TestWithParam<const char*>;
TEST_P(Plans, ThatOnceFailed) { expect_pass(parse_plan(GetParam())); }

// A seal would give an older folder away before it reached the rule that once failed.
TEST_P(Plans, ThatOnceFailedWithNoSeals) {
  Plan plan = parse_plan(GetParam());
  if (plan.mix != Mix::kOlderFolders && !plan.faults.weights.contains("spoil_folder")) return;
  plan.folders = Folders::kUnsealed;
  expect_pass(plan);
}

INSTANTIATE_TEST_SUITE_P(Seeds, Plans, ::testing::ValuesIn(kFailedPlans));

// A change of timing may let a plan pass. So while no plan has shown its violation, each plays its next seed.
// No other violation is excused.
TEST(Seeds, ThoseOfOpenBugs) {
  std::map<std::string, std::vector<Plan>> plans_by_violation;
  for (const auto& [expected, text] : std::initializer_list<std::pair<std::string, const char*>>{
#include "sim/open_plans.inc"
       })
    plans_by_violation[expected].push_back(parse_plan(text));

  for (auto& [expected, plans] : plans_by_violation) {
    bool shown = false;
    for (unsigned round = 0; round < 30 && !shown; ++round) {
      for (Plan& plan : plans) {
        if (const std::optional<Violation> violation = run_trial(plan).violation) {
          EXPECT_EQ(violation->kind, expected) << to_text(plan);
          shown = true;
        }
        ++plan.seed;
      }
    }
    expect_failure(!shown, expected);
  }
}

// A known issue makes about one in twenty of these miss the bar. No other violation is excused.
TEST(Seeds, SickMachinesWithTinyBuffers) {
  unsigned played = 0, missed = 0;
  for (std::uint64_t seed = 1; played < 60; ++seed) {
    Plan plan = draw_plan(seed);
    if (!suits_sickness(plan) || !has_tiny_buffers(plan)) continue;
    plan.scenario = Scenario::kSickness;
    ++played;
    const std::optional<Violation> violation = run_trial(plan).violation;
    if (!violation) continue;
    ++missed;
    fmt::print("fails as expected: seed {}: {}\n", seed, violation->detail);
    EXPECT_EQ(violation->kind, "latency does not recover") << to_text(plan);
  }
  EXPECT_LE(missed, played / 5);
}

// This fails if a seed draws a field that has no name.
TEST(Seeds, ReplayExactlyFromTheTextOfTheirPlans) {
  for (std::uint64_t seed = 1; seed <= 20; ++seed) {
    const Verdict drawn = run_trial(draw_plan(seed % kMixes * kSeedsPerMix + seed));
    const std::string text = to_text(drawn.plan);
    EXPECT_EQ(run_trial(parse_plan(text)).fingerprint, drawn.fingerprint) << text;
  }
  EXPECT_NE(run_trial(draw_plan(1)).fingerprint, run_trial(draw_plan(2)).fingerprint);
}

}  // namespace
}  // namespace quorate::sim
