// The simulator's data: one key a slot, holding the ids of all the writes made to it, in order. Appending is
// not idempotent, so an entry that is skipped, repeated or misplaced leaves a value that no write produced.
#pragma once

#include <cstdint>
#include <map>
#include <vector>

#include "replication/dataset.h"

namespace quorate::sim {

// Counts from one.
using WriteId = std::uint32_t;

// Stands for a whole list.
struct Value {
  WriteId last = 0;
  std::uint32_t length = 0;
  std::uint64_t hash = 0;

  Value plus(WriteId write) const { return {write, length + 1, (hash + write) * 0x9e3779b97f4a7c15 + 1}; }
  friend bool operator==(const Value&, const Value&) = default;
};

class Lists final : public replication::Dataset {
 public:
  Value read(Slot slot) const;
  // Runs a write, and adds its entry to `entries`, made `padding` bytes longer.
  void append(Slot slot, WriteId write, std::size_t padding, std::string& entries);
  std::vector<Slot> slots() const;

  bool apply(std::string_view entries) override;
  void clear() override;
  std::unique_ptr<replication::SnapshotCursor> snapshot(const SlotSet& slots) override;
  std::unique_ptr<replication::DirtyKeys> forget(std::string_view entries) override;
  std::unique_ptr<replication::SnapshotCursor> snapshot_of(std::string_view names) override;
  std::optional<std::vector<std::uint64_t>> keys_in(std::string_view entries) const override;
  std::unique_ptr<replication::KeyImages> key_images(const SlotSet& skipped) override;
  void describe_drop(const SlotSet& slots, std::string& entries) const override;
  std::uint64_t snapshot_bytes() const override;

 private:
  class Cursor;
  class Dirty;
  class Images;

  struct List {
    std::vector<WriteId> writes;
    Value value;
  };

  std::map<Slot, List> lists_;
  unsigned open_cursors_ = 0;
  Dirty* dirty_ = nullptr;
};

}  // namespace quorate::sim
