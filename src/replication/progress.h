// How far a primary's commands have got, and how far they must get before a reply may leave (S1).
#pragma once

#include <algorithm>

#include "base/ids.h"

namespace quorate::replication {

// Numbers a primary's batches. It only grows in a run, across tenures too.
using Round = Strong<struct RoundTag>;

// What one reply waits for. The default waits for nothing.
struct Barrier {
  Round round;
  Offset durable;

  // The barrier that is passed once both are.
  Barrier joined(const Barrier& other) const {
    return {std::max(round, other.round), std::max(durable, other.durable)};
  }
};

struct Progress {
  Round confirmed;  // Every copy in the wait set has this round, and so none had taken over when it was sent.
  Offset durable;   // Every copy in the wait set has synced the stream of this tenure up to here.

  bool passes(const Barrier& barrier) const {
    return barrier.round <= confirmed && barrier.durable <= durable;
  }
};

}  // namespace quorate::replication
