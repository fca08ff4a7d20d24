// What a node says of the tail that it keeps as a logger, and of the tails that its copy has spliced.
#pragma once

#include "base/codec.h"
#include "base/ids.h"

namespace quorate::replication {

struct TailSummary {
  CopyId id;  // A record names a logger by this. Each link to a primary has its own.
  ShardId shard;
  Epoch epoch;  // Of the primary's record when that link was made.
  Tenure tenure;
  Offset start;
  std::optional<Position> end;  // None while it may still grow.
  bool has_images = false;      // So a recovery can lay it over any copy (L9).

  QUORATE_FIELDS(id, shard, epoch, tenure, start, end, has_images)
  friend bool operator==(const TailSummary&, const TailSummary&) = default;
};

// How sure a logger is that its tail has all that it acknowledged (L5).
enum class TailProof : std::uint8_t {
  kNone,      // Its log is known to have gone further once.
  kSynced,    // It has restarted with nothing to tell its folder from an older one.
  kComplete,  // It has run ever since, or its log marks the tail's true end.
};

inline constexpr std::size_t kMaxSpliced = 16;  // A copy remembers only the latest.

struct Spliced {
  CopyId logger;
  std::optional<TailProof> proof;  // None if the copy does not reach that tail.

  QUORATE_FIELDS(logger, proof)
  bool valid() const { return proof <= TailProof::kComplete; }
  friend bool operator==(const Spliced&, const Spliced&) = default;
};

}  // namespace quorate::replication
