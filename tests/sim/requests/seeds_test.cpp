// SEEDS=FIRST-LAST chooses the seeds of KeepEveryRule, and with one seed it prints a trace.
#include "sim/requests/trial.h"
#include "sim/seed_tests.h"

namespace quorate::sim::requests {
namespace {

// The probes are those of the cluster's own simulator, whose seeds must reach them.
TEST(Requests, KeepEveryRule) { expect_no_violation(run_trial, 100); }

TEST(Requests, ReplayExactly) { expect_exact_replay(run_trial); }

class RequestRule : public ::testing::TestWithParam<std::string> {};

TEST_P(RequestRule, IsCaughtWhenBroken) { expect_caught(run_trial, GetParam(), 500); }

INSTANTIATE_TEST_SUITE_P(Safety, RequestRule,
                         ::testing::Values("S1_read", "S6_order", "S6_redirect", "S6_followers", "S23_round",
                                           "S23_abandon", "N11_consumer"),
                         [](const auto& info) { return info.param; });

}  // namespace
}  // namespace quorate::sim::requests
