// How much of a shard's stream the standby has committed. It is kept only in memory.
#pragma once

#include <deque>

#include "base/slot_table.h"
#include "replication/feed/messages.h"

namespace quorate::standby {

class Receipts {
 public:
  // Call it often. Slots that leave had all of their writes committed at the call before.
  void follow(const SlotSet& owned, Offset committed);
  void note(const SlotSet& slots, const feed::Cursor& cursor);  // Its place is in this shard's stream.
  void forget() { reached_ = {}, owned_reach_ = {}; }           // The standby is another one now.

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
  };

  Offset least(const SlotSet& slots) const;

  SlotSet owned_;
  Offset committed_;
  SlotTable<Reach> reached_;
  Offset owned_reach_;  // The least of the owned slots', for which every waiting client asks in every turn.
  std::deque<Departed> departed_;  // Those whose last writes have no receipt, oldest first.
  Offset forgotten_;               // The end of the last one that it had no room for.
};

}  // namespace quorate::standby
