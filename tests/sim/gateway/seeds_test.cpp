// SEEDS=FIRST-LAST chooses the seeds of KeepEveryRule, and with one seed it prints a trace.
// It also chooses the seeds in which one gateway replaces the other.
#include "sim/gateway/floods.h"
#include "sim/gateway/scenarios.h"
#include "sim/seed_tests.h"

namespace quorate::sim::gateways {
namespace {

Result run_seed(std::uint64_t seed, Detail detail) {
  Result result = run_trial(seed, detail, {.at_fourth_level = seed % 4 == 0});
  for (const auto run : {run_scenarios, run_flood, run_caching_scenarios}) {
    if (result.violation || (run != run_scenarios && seed % 4 != 0)) break;
    const Result more = run(seed, detail);
    result = {more.violation, result.fingerprint + more.fingerprint, result.operations + more.operations};
  }
  return result;
}

TEST(Gateways, KeepEveryRule) { expect_every_rule_kept(run_seed, 400); }

// These once closed a subscriber that had missed nothing, or left one open that had.
TEST(Gateways, CloseASubscriberOnlyForAGap) {
  for (const std::uint64_t seed : {257, 261, 2021, 2167, 4834, 5419, 900425, 901231})
    EXPECT_FALSE(run_seed(seed, Detail::kSilent).violation) << "seed " << seed;
  for (const std::uint64_t seed : {18, 142, 1219, 2001, 2763})
    EXPECT_FALSE(run_trial(seed, Detail::kSilent, {.replacing = true}).violation) << "seed " << seed;
}

// Clients take an outage's backlog from one shard's queue to another's.
TEST(Gateways, ShedNoBacklogOfAnOutage) {
  for (const std::uint64_t seed :
       {64, 480, 1236, 1388, 2332, 2640, 900244, 900540, 901608, 901740, 1001572, 1002472})
    EXPECT_FALSE(run_flood(seed, Detail::kSilent).violation) << "seed " << seed;
}

void expect_pass(std::uint64_t seed, Variant variant) {
  const std::optional<Violation> violation = run_trial(seed, Detail::kSilent, variant).violation;
  EXPECT_FALSE(violation) << "seed " << seed << ": " << violation->kind << ": " << violation->detail;
}

TEST(Gateways, KeepOrderThoughNodesLoseIt) {
  for (std::uint64_t seed = 1; seed <= 100; ++seed) expect_pass(seed, {.keeps_order = false});
}

TEST(Gateways, KeepEveryRuleWhileOneReplacesTheOther) {
  const auto [first, last] = chosen_seeds(150);
  for (std::uint64_t seed = first; seed <= last; ++seed)
    expect_pass(seed, {.at_fourth_level = seed % 4 == 0, .replacing = true});
}

TEST(Gateways, KeepEveryRuleForASubscriberOfBothKinds) {
  const auto [first, last] = chosen_seeds(400);
  for (std::uint64_t seed = first; seed <= last; ++seed)
    expect_pass(seed, {.at_fourth_level = seed % 4 == 0, .one_subscriber = true});
}

TEST(Gateways, ReplayExactly) { expect_exact_replay(run_seed); }

class GatewayRule : public ::testing::TestWithParam<std::string> {};

TEST_P(GatewayRule, IsCaughtWhenBroken) {
  const auto run = GetParam().starts_with("shed_")       ? run_flood
                   : GetParam().starts_with("tracking_") ? run_caching_scenarios
                                                         : run_seed;
  expect_caught(run, GetParam(), 2000);
}

INSTANTIATE_TEST_SUITE_P(Safety, GatewayRule, ::testing::ValuesIn(switch_names()),
                         [](const auto& info) { return info.param; });

}  // namespace
}  // namespace quorate::sim::gateways
