#include "replication/wait_set.h"

#include <gtest/gtest.h>

namespace quorate::replication {
namespace {

const Member kWaitingPrimary{CopyId(1), NodeId{{1}}};
const Member kOld{CopyId(2), NodeId{{2}}};
const Member kNew{CopyId(3), NodeId{{3}}};

View view_of(std::vector<Member> in_sync) {
  return {.primary = kWaitingPrimary.copy, .in_sync = std::move(in_sync)};
}
wire::Ack ack(unsigned round, unsigned synced = 0) {
  return {.round = Round(round), .synced = Offset(synced), .whole = true};
}

TEST(WaitSet, WaitsForTheSlowestUntilARecordDropsIt) {
  WaitSet set;
  set.follow(view_of({kWaitingPrimary, kOld, kNew}));
  set.receive(kOld.copy, ack(7));
  set.receive(kNew.copy, ack(4));
  set.eviction_asked(kNew.copy);
  EXPECT_FALSE(set.withdraw(kNew.copy));
  EXPECT_EQ(set.acknowledged(Round(9)), Round(4));

  EXPECT_EQ(set.follow(view_of({kWaitingPrimary, kOld})), std::vector{kNew});
  EXPECT_EQ(set.acknowledged(Round(9)), Round(7));
}

TEST(WaitSet, ACopyIsClaimedOnlyOnceItHoldsAllThatWasReleasedAndSynced) {
  WaitSet set;
  set.follow(view_of({kWaitingPrimary}));
  set.count_syncs(Offset(100));
  set.begin_admission(kNew, ack(4));
  EXPECT_EQ(set.acknowledged(Round(9)), Round(4));
  EXPECT_FALSE(set.ask_to_admit(kNew.copy, Round(5)));
  set.receive(kNew.copy, ack(5, 99));
  EXPECT_FALSE(set.ask_to_admit(kNew.copy, Round(5)));
  set.receive(kNew.copy, ack(5, 100));
  EXPECT_TRUE(set.ask_to_admit(kNew.copy, Round(5)));
}

TEST(WaitSet, ACopyThatAClaimMayNameStaysUntilThatIsSettled) {
  WaitSet set;
  set.begin_admission(kNew, ack(5));
  ASSERT_TRUE(set.ask_to_admit(kNew.copy, Round(5)));
  EXPECT_FALSE(set.withdraw(kNew.copy));
  set.follow(view_of({kWaitingPrimary}));
  EXPECT_EQ(set.acknowledged(Round(9)), Round(5));

  EXPECT_TRUE(set.settled(kNew.copy));
  EXPECT_EQ(set.acknowledged(Round(9)), Round(9));
}

}  // namespace
}  // namespace quorate::replication
