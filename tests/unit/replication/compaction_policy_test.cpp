#include "replication/compaction_policy.h"

#include <gmock/gmock.h>

#include "mocks.h"

namespace quorate::replication {
namespace {

using testing::Return;

constexpr std::uint64_t kMebibyte = 1 << 20;

// 400 MB of data, for which a copy wants 628 MB.
class CompactionPolicyTest : public testing::Test {
 protected:
  CompactionPolicyTest() { ON_CALL(dataset_, snapshot_bytes).WillByDefault(Return(400 * kMebibyte)); }

  Room room_in_a_snapshot(std::uint64_t available, std::uint64_t log, Duration after = 0s) {
    ON_CALL(disk_, space).WillByDefault(Return(Disk::Space{available * kMebibyte, 64 * kMebibyte}));
    ON_CALL(disk_, log_space).WillByDefault(Return(log * kMebibyte));
    policy_.judge_room(true, Instant() + after);
    return policy_.room();
  }

  Options options_;
  testing::NiceMock<MockDataset> dataset_;
  testing::NiceMock<MockDisk> disk_;
  Random random_{1};
  CompactionPolicy policy_{options_, dataset_, disk_, random_};
};

TEST_F(CompactionPolicyTest, ATightDiskWithAShortLogHoldsNoWrite) {
  EXPECT_EQ(room_in_a_snapshot(650, 30), Room::kEnough);
  EXPECT_EQ(room_in_a_snapshot(610, 70), Room::kNone);
}

TEST_F(CompactionPolicyTest, WritesThatOutranASnapshotWaitForItButNotForLong) {
  EXPECT_EQ(room_in_a_snapshot(610, 500), Room::kSoon);
  EXPECT_EQ(room_in_a_snapshot(610, 500, 4s), Room::kSoon);
  EXPECT_EQ(room_in_a_snapshot(610, 500, 6s), Room::kNone);
}

TEST_F(CompactionPolicyTest, AnOldLogIsGivenUpWhileTheDiskStillHasRoom) {
  ON_CALL(disk_, old_log).WillByDefault(Return(Disk::OldLog{.space = 1000 * kMebibyte}));
  EXPECT_EQ(room_in_a_snapshot(3000, 30), Room::kEnough);
  EXPECT_TRUE(policy_.has_room_for_old_log());
  EXPECT_EQ(room_in_a_snapshot(2500, 30), Room::kEnough);
  EXPECT_FALSE(policy_.has_room_for_old_log());
}

TEST_F(CompactionPolicyTest, SparesGoWhenRoomOrDataOrWritesDo) {
  room_in_a_snapshot(10'000, 30);
  policy_.expect_more_log(Instant() + 1min);
  const Instant soon = Instant() + 2min;
  EXPECT_EQ(policy_.spare_bytes(soon), 2048 * kMebibyte);
  EXPECT_EQ(policy_.spare_bytes(Instant() + 4min), 0);
  EXPECT_EQ(room_in_a_snapshot(800, 30), Room::kEnough);
  EXPECT_EQ(policy_.spare_bytes(soon), 0);
  ON_CALL(dataset_, snapshot_bytes).WillByDefault(Return(0));
  EXPECT_EQ(policy_.spare_bytes(soon), 256 * kMebibyte);
  policy_.began();
  EXPECT_EQ(policy_.spare_bytes(soon), 0);
}

TEST_F(CompactionPolicyTest, OnlyAnOverdueLogOrAShortDiskGoesOutOfTurn) {
  using enum CompactionPolicy::Due;
  for (const auto& [available, log, due] : {std::tuple(100'000, 100, kNo),
                                            {100'000, 300, kInTurn},
                                            {100'000, 4000, kAtOnce},
                                            {900, 300, kAtOnce}}) {
    room_in_a_snapshot(available, log);
    EXPECT_EQ(policy_.due(Instant() + 1h), due) << available << " " << log;
  }
}

TEST_F(CompactionPolicyTest, AnUncompressedSnapshotSaysNothingOfTheNextCompressedOne) {
  ON_CALL(disk_, snapshot_bytes).WillByDefault(Return(2000 * kMebibyte));
  policy_.loaded({});
  EXPECT_EQ(room_in_a_snapshot(650, 30), Room::kEnough);
}

}  // namespace
}  // namespace quorate::replication
