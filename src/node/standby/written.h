// Where in its node's stream a connection's writes lie (B5).
#pragma once

#include <algorithm>
#include <utility>

#include "base/ids.h"

namespace quorate::standby {

struct Written {
  void note(ShardId in, Position end) {
    if (std::exchange(confirmed, false) || !any()) shard = in, first = end.offset;
    elsewhere |= in != shard;
    first = std::min(first, end.offset);
    last = end;
    doubted = false;
  }
  bool any() const { return first != Offset(); }

  Offset first;
  Position last;
  ShardId shard;
  bool confirmed = false;  // The standby has them all, so the next write is the first that counts.
  bool elsewhere = false;  // Some are in another shard's.
  bool doubted = false;    // Since the last of them, it has been told that one may be lost.
};

}  // namespace quorate::standby
