// Orders flushes of scripts against the scripts that gateways keep (K2).
#pragma once

#include <algorithm>
#include <cstdint>

#include "base/codec.h"

namespace quorate::keyspace {

// A shard's mark names its latest flushes. A script's mark names the flushes that came before its client sent
// it.
struct FlushMark {
  // A flush through a gateway gives all shards one number, which is above any that they had.
  std::uint64_t number = 0;
  // A client that flushes each shard by itself gives them nothing in common but the cluster's time. This is
  // in microseconds.
  std::uint64_t time = 0;

  bool covers(const FlushMark& other) const { return number >= other.number && time >= other.time; }
  FlushMark operator|(const FlushMark& other) const {
    return {std::max(number, other.number), std::max(time, other.time)};
  }

  QUORATE_FIELDS(number, time)
  friend bool operator==(const FlushMark&, const FlushMark&) = default;
};

// What a shard says just before it runs a request that has a script's body.
struct ScriptStamp {
  FlushMark flushes;  // The shard's.
  std::uint64_t time = 0;

  FlushMark for_script() const { return flushes | FlushMark{0, time}; }

  QUORATE_FIELDS(flushes, time)
};

}  // namespace quorate::keyspace
