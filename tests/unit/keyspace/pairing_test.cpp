#include <gtest/gtest.h>

#include "keyspace/pairing_steps.h"

namespace quorate::standby {
namespace {

class PairingSteps : public testing::Test {
 protected:
  static constexpr Side kOwn{1}, kPeer{3};

  bool takes(Step::Kind kind, std::uint64_t generation) {
    return take_step(slot, {kind, kOwn, kPeer, Generation(generation)}, {.epoch = Epoch(10)}).empty();
  }
  bool is_promoted(Step::Kind kind, std::uint64_t generation) {
    return takes(Step::Kind::kStop, generation) && takes(kind, generation);
  }

  Pairing slot{.peer = kPeer, .role = Pairing::Role::kStandby};
};

TEST_F(PairingSteps, ALaterPromotionBarsAnEarlierOne) {
  ASSERT_TRUE(takes(Step::Kind::kStop, 100) && takes(Step::Kind::kStop, 201));
  EXPECT_FALSE(takes(Step::Kind::kTake, 100));
  EXPECT_TRUE(slot.is_standby());
}

TEST_F(PairingSteps, LateStepsDoNotUndoAPromotion) {
  ASSERT_TRUE(is_promoted(Step::Kind::kTake, 100));
  const Pairing promoted = slot;
  for (const Step::Kind kind : {Step::Kind::kStop, Step::Kind::kTake, Step::Kind::kJoin, Step::Kind::kTurn})
    takes(kind, 100);
  EXPECT_EQ(slot, promoted);
  EXPECT_EQ(slot.lift, 90U);
}

TEST_F(PairingSteps, PartOfAFirstCopyIsNeverPromoted) {
  slot.data = Pairing::Data::kPartial;
  EXPECT_FALSE(is_promoted(Step::Kind::kSeize, 100));
}

TEST_F(PairingSteps, OnlyAHandOverLetsTheOldSourceFollowWithoutACopy) {
  for (const Pairing before = slot; const Step::Kind kind : {Step::Kind::kSeize, Step::Kind::kTake}) {
    slot = before;
    ASSERT_TRUE(is_promoted(kind, 100));
    Pairing old{.peer = kOwn};
    meet(old, slot, 0);
    EXPECT_EQ(old.role, kind == Step::Kind::kTake ? Pairing::Role::kStandby : Pairing::Role::kStopped);
  }
}

TEST_F(PairingSteps, WritesAfterAHandOverOrASavingAreNotDropped) {
  ASSERT_TRUE(is_promoted(Step::Kind::kSeize, 200) && takes(Step::Kind::kStop, 301));
  meet(slot, {.generation = Generation(301), .handed = Generation(101)}, 0);
  takes(Step::Kind::kTurn, 101);
  EXPECT_EQ(slot.role, Pairing::Role::kStopped);
}

TEST_F(PairingSteps, TheTwoSidesShareNoGeneration) {
  for (const std::uint64_t least : {100, 101})
    EXPECT_NE(generation_for(kOwn, kPeer, 100).value % 2, generation_for(kPeer, kOwn, least).value % 2);
}

}  // namespace
}  // namespace quorate::standby
