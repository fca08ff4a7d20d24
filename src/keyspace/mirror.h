// What a standby's primary makes of its source's feed. It applies batches, stages copies and keeps the
// cursors. It has no socket or clock. It must end with its tenure, and whenever its slots or their role
// change (B2).
#pragma once

#include <deque>
#include <utility>

#include "keyspace/keyspace.h"
#include "keyspace/pairing_steps.h"

namespace quorate::standby {

class Mirror {
 public:
  // Of a staged copy. It is sized by what its slots hold here, which may be far less than they hold at the
  // source.
  struct Limits {
    std::size_t usual_bytes = 16 << 20;
    std::size_t most_bytes = 64 << 20;
    std::size_t most_bytes_of_one_slot = 1 << 30;  // As for one request's effects.
  };
  enum class Taken : std::uint8_t {
    kWell,
    kTooLarge,      // The caller cuts the copy off, and reports its loss. The next one has half of the slots.
    kSlotTooLarge,  // The same, but the slot is not copied again until retry_oversized().
    kUnreadable,
  };
  struct Owed {
    Address node;
    Receipt receipt;
    std::optional<Offset> after;  // It may leave once this shard has committed that far.
  };

  Mirror(keyspace::Keyspace& data, Side own, SlotSet slots, Limits limits);

  // The slots that have a place in the feed, and have not halted.
  std::vector<feed::Part> places() const;
  // A staged copy is applied as one group, so it may be no larger than one request's effects may now be.
  void set_room(std::size_t bytes) { room_ = bytes; }
  Taken take(const feed::Batch& batch, const Address& sender);
  // Returns whether some of the slots were being followed, and not copied.
  bool lost(const SlotSet& slots);
  bool needs_copies() const { return !unasked_.empty(); }
  void retry_oversized() { unasked_ = unasked_ | (std::exchange(resting_, {}) - staged_.slots); }
  const SlotSet& oversized() const { return oversized_; }
  std::vector<SlotSet> begin_copies();
  // One copy is staged at a time, so one whose source does not answer must let the others go first.
  const SlotSet& staged() const { return staged_.slots; }
  void put_off(const SlotSet& slots);

  // Returns what it has applied since the last call, as one group for this shard's stream, or else nothing.
  // `incoming` are the slots of a move that is arriving. The group is valid until written(), which must
  // follow.
  std::string_view close_group(const SlotSet& incoming);
  void written(Offset end);
  std::optional<Owed> next_receipt(Offset committed);

  const SlotSet& slots() const { return slots_; }
  const Cursors& cursors() const { return cursors_; }

 private:
  // A new copy of slots that keep their old state until it is whole (B3).
  struct Staged {
    SlotSet slots;
    std::string entries;
  };

  Taken stage(const feed::Batch& batch, const Address& sender);
  Taken apply(const feed::Batch& batch, std::string_view entries, bool replaces, const Address& sender);
  SlotSet not_to_replace(const SlotSet& slots, feed::Lineage copied) const;
  SlotSet next_to_stage() const;
  void describe_tables(const SlotSet& incoming);

  keyspace::Keyspace& data_;
  const Side own_;
  const SlotSet slots_;
  const Limits limits_;
  std::size_t room_ = SIZE_MAX;

  Cursors cursors_;
  SlotSet unasked_;    // They need a copy.
  SlotSet oversized_;  // They need one too, but their last was too large to stage.
  SlotSet resting_;    // Those of them that wait for retry_oversized().
  SlotSet unemptied_;  // Their first copy has been asked for, and none of it has come.
  Staged staged_;
  std::size_t most_staged_slots_;
  Slot stage_from_ = 0;

  std::string group_{kGroupOpening};  // Applied, and not yet in the stream.
  bool advanced_ = false;
  SlotSet halting_;
  SlotSet caught_up_;  // They were behind.
  std::deque<Owed> owed_;
};

}  // namespace quorate::standby
