// How much of a shard's stream the standby has committed. It is kept only in memory.
#pragma once

#include <deque>

#include "keyspace/pairing.h"

namespace quorate::standby {

class Receipts {
 public:
  // Call it often. Slots that leave had all of their writes committed at the call before.
  void follow(const SlotSet& owned, Offset committed, feed::Millis now = 0);
  void note(const SlotSet& slots, const feed::Cursor& cursor);  // Its place is in this shard's stream.
  void forget() { reached_ = {}, owned_reach_ = {}; }           // The standby is another one now.
  SlotSet departed() const;  // Slots that have left, and whose last writes here have no receipt.
  // The standby has committed this `through` for slots that have left, from the shard that now owns them.
  void note_elsewhere(const SlotSet& slots, feed::Millis through);
  // B13: unless this is old news, the data no longer has what the stream wrote before `end`.
  void note_replacement(keyspace::Generation generation, Offset end) {
    if (generation > replaced_) replaced_ = generation, replaced_through_ = end;
  }
  keyspace::Generation replaced() const { return replaced_; }
  bool was_replaced(Offset write) const { return write < replaced_through_; }

  // Whether the standby has every write that ended from `first` to `last`, whatever its slot.
  bool cover(Offset first, Offset last) const;
  SlotSet reaching(Offset offset) const;
  feed::Millis through(const SlotSet& slots) const;  // Zero if one of them has no receipt.

 private:
  struct Reach {
    Offset offset;
    feed::Millis through = 0;
    friend bool operator==(const Reach&, const Reach&) = default;
  };
  struct Departed {
    SlotSet slots;
    Offset end;
    feed::Millis left_at = 0;
  };

  void reach(const SlotSet& slots, Reach reach);
  Offset least(const SlotSet& slots) const;

  SlotSet owned_;
  Offset committed_;
  SlotTable<Reach> reached_;
  Offset owned_reach_;  // The least of the owned slots', for which every waiting client asks in every turn.
  std::deque<Departed> departed_;      // Those whose last writes have no receipt, oldest first.
  SlotTable<feed::Millis> elsewhere_;  // What note_elsewhere has last been told since they left.
  keyspace::Generation replaced_;
  Offset replaced_through_;
};

}  // namespace quorate::standby
