#include <gtest/gtest.h>

#include "keyspace/pairing_steps.h"

namespace quorate::standby {
namespace {

class PairingSteps : public testing::Test {
 protected:
  static constexpr Side kOwn{1}, kPeer{3};

  bool takes(Step::Kind kind, std::uint64_t generation) {
    return take_step(slot, {kind, kOwn, kPeer, Generation(generation)},
                     {.epoch = Epoch(10), .ballot_number = 10})
        .empty();
  }
  bool is_promoted(Step::Kind kind, std::uint64_t generation) {
    return takes(Step::Kind::kStop, generation) && takes(kind, generation);
  }

  Pairing slot{.peer = kPeer, .role = Pairing::Role::kStandby};
};

TEST_F(PairingSteps, LateStepsDoNotUndoAPromotion) {
  ASSERT_TRUE(is_promoted(Step::Kind::kTake, 100));
  const Pairing promoted = slot;
  for (const Step::Kind kind : {Step::Kind::kStop, Step::Kind::kTake, Step::Kind::kJoin, Step::Kind::kTurn})
    takes(kind, 100);
  EXPECT_EQ(slot, promoted);
  EXPECT_EQ(slot.lift, 90U);
}

TEST_F(PairingSteps, APromotedSlotCountsBallotsFromItsGeneration) {
  EXPECT_EQ(slot.token(Epoch(70'003), 7), 70'003U);
  const Step seize{Step::Kind::kSeize, kOwn, kPeer, Generation(500'000)};
  ASSERT_TRUE(takes(Step::Kind::kStop, seize.generation.value));
  ASSERT_EQ(take_step(slot, seize, {.epoch = Epoch(70'003), .ballot_number = 7}), "");
  EXPECT_EQ(slot.token(Epoch(70'003), 7), 500'000U);
  EXPECT_EQ(slot.token(Epoch(80'001), 8), 500'001U);
  EXPECT_GT(paired_again(slot, true).token(Epoch(90'001), 9), 500'001U);
}

TEST_F(PairingSteps, PartOfAFirstCopyIsNeverPromoted) {
  slot.data = Pairing::Data::kPartial;
  EXPECT_FALSE(is_promoted(Step::Kind::kSeize, 100));
}

TEST_F(PairingSteps, APromotionOutranksARetirement) {
  EXPECT_FALSE(takes(Step::Kind::kRetire, 100));
  ASSERT_TRUE(is_promoted(Step::Kind::kTake, 100) && takes(Step::Kind::kRetire, 100));
  EXPECT_TRUE(paired_again(slot, true).peer_retired);
  ASSERT_TRUE(is_promoted(Step::Kind::kTake, 200));
  EXPECT_FALSE(takes(Step::Kind::kRetire, 100) || slot.peer_retired);
}

TEST_F(PairingSteps, AHaltedSlotIsPromotedOnlyByForce) {
  slot.halted = true;
  EXPECT_FALSE(is_promoted(Step::Kind::kTake, 100));
  EXPECT_TRUE(is_promoted(Step::Kind::kSeize, 100));
  EXPECT_FALSE(slot.halted);
}

TEST_F(PairingSteps, ALateLeadReplacesOnlyTheStandbyThatItsToolSaw) {
  slot.role = Pairing::Role::kSource;
  Step lead{.kind = Step::Kind::kLead, .own = kOwn, .peer = Side(5), .known_peers = std::vector{Side()}};
  EXPECT_NE(take_step(slot, lead, {}), "");
  EXPECT_EQ(slot.peer, kPeer);
  lead.known_peers = std::vector{kPeer};
  EXPECT_EQ(take_step(slot, lead, {}), "");
}

TEST_F(PairingSteps, APromotionThatAnEarlierReleaseForcedStillDeposesItsRival) {
  slot = {.peer = kPeer, .promised = Generation(100), .generation = Generation(100), .lift = 90};
  ASSERT_EQ(take_step(slot, {Step::Kind::kLead, kOwn, Side(5)}, {}), "");
  EXPECT_EQ(slot.deposed, (std::vector<keyspace::Deposed>{{kPeer, Generation(100)}}));
}

TEST(ForcedGeneration, IsHigherAtTheSideThatIsForcedLast) {
  constexpr std::uint64_t kClock = 1'800'000'000'000'000, kMinute = 60'000'000, kBallots = 1000;
  const Side east{1}, west{3};
  std::uint64_t known = 0;
  for (int forced_before = 0; forced_before < 3; ++forced_before) {
    // The first side also knows of a planned promotion that the second has missed.
    const Generation first = forced_generation(west, east, known + 100'000'000, kClock);
    const Generation last = forced_generation(east, west, known, kClock + kMinute);
    EXPECT_GT(last.value, first.value + kBallots);
    known = last.value;
  }
}

}  // namespace
}  // namespace quorate::standby
