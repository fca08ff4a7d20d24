#include "replication/eviction_policy.h"

#include <gtest/gtest.h>

namespace quorate::replication {
namespace {

const Member kPrimary{CopyId(1), NodeId{{1}}};
const Member kA{CopyId(2), NodeId{{2}}};
const Member kB{CopyId(3), NodeId{{3}}};

class EvictionPolicyTest : public testing::Test {
 protected:
  EvictionPolicyTest() {
    policy.view_changed({.primary = kPrimary.copy, .in_sync = {kPrimary, kA, kB}, .min_copies = 2}, now);
    policy.linked(kA, now);
    policy.linked(kB, now);
    policy.sealed({Round(1)}, now);
  }

  const Timing timing;
  Instant now{1h};
  EvictionPolicy policy{timing, now};
};

TEST_F(EvictionPolicyTest, EvictsOneThatMakesNoProgress) {
  policy.acknowledged(kA.copy, {Round(1)}, {}, now);
  EXPECT_TRUE(policy.judge(now + timing.evict_after - timing.judge_every).evictions.empty());
  EXPECT_EQ(policy.judge(now + timing.evict_after).evictions.at(0).copy, kB.copy);
}

TEST_F(EvictionPolicyTest, BlamesThePrimaryFirstWhenAllAreLate) {
  const Verdicts verdicts = policy.judge(now + timing.abdicate_after);
  EXPECT_TRUE(verdicts.abdicate);
  EXPECT_TRUE(verdicts.evictions.empty());
  EXPECT_EQ(policy.judge(now + timing.evict_all_after).evictions.size(), 2);
}

TEST_F(EvictionPolicyTest, DoesNotEvictAllWhenTheyAreLateByTurns) {
  policy.acknowledged(kA.copy, {Round(1)}, {}, now);
  now += timing.evict_after;
  ASSERT_EQ(policy.judge(now).evictions.at(0).copy, kB.copy);
  policy.sealed({Round(2)}, now);
  policy.acknowledged(kB.copy, {Round(2)}, {}, now);
  EXPECT_TRUE(policy.judge(now + timing.evict_after).evictions.empty());
}

TEST_F(EvictionPolicyTest, PutsALateOneOnProbationThoughItsLinkWasGivenUpFirst) {
  policy.acknowledged(kA.copy, {Round(1)}, {}, now);
  now += timing.evict_after;
  policy.unlinked(kB.copy, false, now);
  ASSERT_EQ(policy.judge(now).evictions.at(0).copy, kB.copy);
  policy.left(kB.copy, now);
  EXPECT_FALSE(policy.may_admit(kB, now));
}

TEST_F(EvictionPolicyTest, HoldsAPlannedStopAgainstNoLaterCopy) {
  policy.left(kB.copy, now);
  EXPECT_FALSE(policy.may_admit(kB, now));
  const Member restarted{CopyId(4), kB.node};
  policy.linked(restarted, now);
  EXPECT_TRUE(policy.may_admit(restarted, now));
}

TEST_F(EvictionPolicyTest, KeepsALateOneOnProbationThroughARestart) {
  policy.acknowledged(kA.copy, {Round(1)}, {}, now);
  now += timing.evict_after;
  ASSERT_EQ(policy.judge(now).evictions.at(0).copy, kB.copy);
  policy.left(kB.copy, now);
  const Member restarted{CopyId(4), kB.node};
  policy.linked(restarted, now);
  EXPECT_FALSE(policy.may_admit(restarted, now));
}

TEST_F(EvictionPolicyTest, GivesOneThatHungUpTimeToCallAgain) {
  policy.unlinked(kB.copy, true, now);
  EXPECT_TRUE(policy.judge(now).evictions.empty());
  EXPECT_EQ(policy.due(), now + timing.call_again);
  EXPECT_EQ(policy.judge(policy.due()).evictions.at(0).reason, "it closed its link");
}

}  // namespace
}  // namespace quorate::replication
