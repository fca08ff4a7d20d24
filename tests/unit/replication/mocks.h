// Stand-ins for what a copy works with.
#pragma once

#include <gmock/gmock.h>

#include "replication/dataset.h"
#include "replication/disk.h"

namespace quorate::replication {

class MockDataset : public Dataset {
 public:
  MOCK_METHOD(bool, apply, (std::string_view), (override));
  MOCK_METHOD(void, clear, (), (override));
  MOCK_METHOD(std::unique_ptr<SnapshotCursor>, snapshot, (const SlotSet&), (override));
  MOCK_METHOD(std::unique_ptr<DirtyKeys>, forget, (std::string_view), (override));
  MOCK_METHOD(std::optional<std::vector<std::uint64_t>>, keys_in, (std::string_view), (const, override));
  MOCK_METHOD(std::unique_ptr<SnapshotCursor>, snapshot_of, (std::string_view), (override));
  MOCK_METHOD(std::unique_ptr<KeyImages>, key_images, (const SlotSet&), (override));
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

}  // namespace quorate::replication
