// How sure a copy is that its shard's slots still have the role which their data gives them in a pair of
// clusters (B11). It is kept only in memory, so a refusal needs no write, and a process starts with no
// assurance.
#pragma once

#include "base/ids.h"
#include "base/slots.h"
#include "base/time.h"

namespace quorate::replication {

struct Standing {
  // An assurance from before a recovery was about other data.
  bool is_vouched_for(Tenure recovery) const { return vouched_in && vouched_in >= recovery; }

  // The tenure of the last primary that this copy followed or was, or zero if that primary had doubts.
  Tenure vouched_in;
  Tenure seconded_in;  // The last in which it led, and a follower came with an assurance.
  Instant heard_at{};  // From a primary.

  // A primary neither serves these slots nor gives them away.
  SlotSet unchecked;  // The other cluster may have been promoted.
  SlotSet ended;      // They are no source's any more, though their data does not say so yet.
};

}  // namespace quorate::replication
