#include "replication/compaction_policy.h"

#include <gmock/gmock.h>

namespace quorate::replication {
namespace {

using testing::Return;

constexpr std::uint64_t kMebibyte = 1 << 20;

class MockDataset : public Dataset {
 public:
  MOCK_METHOD(bool, apply, (std::string_view), (override));
  MOCK_METHOD(void, clear, (), (override));
  MOCK_METHOD(std::unique_ptr<SnapshotCursor>, snapshot, (const SlotSet&), (override));
  MOCK_METHOD(std::unique_ptr<DirtyKeys>, forget, (std::string_view), (override));
  MOCK_METHOD(std::optional<std::vector<std::uint64_t>>, keys_in, (std::string_view), (const, override));
  MOCK_METHOD(std::unique_ptr<SnapshotCursor>, snapshot_of, (std::string_view), (override));
  MOCK_METHOD(void, describe_drop, (const SlotSet&, std::string&), (const, override));
  MOCK_METHOD(std::uint64_t, snapshot_bytes, (), (const, override));
};

class MockDisk : public Disk {
 public:
  MOCK_METHOD(std::optional<std::string_view>, load_piece, (), (override));
  MOCK_METHOD(std::optional<std::string_view>, load_record, (), (override));
  MOCK_METHOD(void, mark_record, (), (override));
  MOCK_METHOD(LogMark, loaded_mark, (), (const, override));
  MOCK_METHOD(std::uint64_t, unloaded_log_bytes, (), (const, override));
  MOCK_METHOD(bool, snapshot_damaged, (), (const, override));
  MOCK_METHOD(Loaded, finish_loading, (Ending), (override));
  MOCK_METHOD(void, rewind, (), (override));
  MOCK_METHOD(void, begin_turn, (), (override));
  MOCK_METHOD(Instant, end_turn, (Instant), (override));
  MOCK_METHOD(LogMark, append, (std::string_view, std::string_view, const std::shared_ptr<char[]>&),
              (override));
  MOCK_METHOD(LogMark, keep, (), (override));
  MOCK_METHOD(void, encrypt_ring, (), (override));
  MOCK_METHOD(void, set_ring_dispensable, (bool), (override));
  MOCK_METHOD(void, set_thrift, (const Thrift&), (override));
  MOCK_METHOD(LogMark, synced, (), (const, override));
  MOCK_METHOD(void, request_sync, (), (override));
  MOCK_METHOD(std::string, failure, (), (const, override));
  MOCK_METHOD(bool, failing, (), (const, override));
  MOCK_METHOD(std::uint64_t, log_bytes, (), (const, override));
  MOCK_METHOD(std::uint64_t, log_space, (), (const, override));
  MOCK_METHOD(std::uint64_t, snapshot_bytes, (), (const, override));
  MOCK_METHOD(std::optional<Space>, space, (), (const, override));
  MOCK_METHOD(std::unique_ptr<LogCursor>, open_cursor, (), (override));
  MOCK_METHOD(void, forget_earlier_rings, (), (override));
  MOCK_METHOD(void, keep_old_log, (bool), (override));
  MOCK_METHOD(OldLog, old_log, (), (const, override));
  MOCK_METHOD(void, begin_snapshot, (), (override));
  MOCK_METHOD(void, add_piece, (std::string, bool), (override));
  MOCK_METHOD(bool, snapshot_has_room, (), (const, override));
  MOCK_METHOD(void, publish_snapshot, (), (override));
  MOCK_METHOD(void, cancel_snapshot, (), (override));
  MOCK_METHOD(Snapshot, snapshot, (), (const, override));
};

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
