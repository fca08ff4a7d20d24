// SEEDS=FIRST-LAST chooses the seeds of KeepEveryRule, and with one seed it prints a trace.
#include "sim/seed_tests.h"

#include "sim/messages/trial.h"

namespace quorate::sim::messages {
namespace {

TEST(Messages, KeepEveryRule) { expect_every_rule_kept(run_trial, 300); }

// A connection outlasts a tenure of its node, and a move then parts its messages of the two tenures.
TEST(Messages, KeepOrderAcrossTenures) { EXPECT_FALSE(run_trial(4630).violation); }

// A paused hub's last frames cross a cut three seconds late, and must not pass for fresh signs of life.
TEST(Messages, CloseDeafSubscribersDespiteLateFrames) { EXPECT_FALSE(run_trial(1000413).violation); }

TEST(Messages, ReplayExactly) { expect_exact_replay(run_trial); }

class MessageRule : public ::testing::TestWithParam<std::string> {};

TEST_P(MessageRule, IsCaughtWhenBroken) { expect_caught(run_trial, GetParam(), 3000); }

INSTANTIATE_TEST_SUITE_P(Safety, MessageRule, ::testing::ValuesIn(switch_names()),
                         [](const auto& info) { return info.param; });

}  // namespace
}  // namespace quorate::sim::messages
