// How far a primary's commands have got, and how far they must get before a reply may leave (S1, N1).
#pragma once

#include <algorithm>
#include <optional>
#include <span>

#include "base/ids.h"

namespace quorate::replication {

// Numbers a primary's batches. It only grows in a run, across tenures too.
using Round = Strong<struct RoundTag>;

using Keys = std::span<const std::uint64_t>;  // Their hashes.
// The keys that a command wrote or, if it wrote none, those that it read. None stands for every key.
using Footprint = std::optional<Keys>;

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
  Offset durable;   // They all hold this tenure's stream up to here as durably as the shard's record asks.

  bool passes(const Barrier& barrier) const {
    return barrier.round <= confirmed && barrier.durable <= durable;
  }
};

}  // namespace quorate::replication
