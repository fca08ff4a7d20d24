// The writes that a primary had not confirmed when it was left below the minimum of copies. It commits them
// all the same, so that it can serve reads and bring in a new copy, but no reply may show one (N10).
#pragma once

#include <algorithm>
#include <vector>

#include "replication/progress.h"

namespace quorate::replication {

struct LoneWrites {
  bool touch(const Footprint& read) const {
    if (keys && keys->empty()) return false;
    return !read || !keys || std::ranges::any_of(*read, [&](std::uint64_t hash) {
      return std::ranges::binary_search(*keys, hash);
    });
  }

  Offset from;                                     // Where they begin in the stream.
  std::optional<std::vector<std::uint64_t>> keys;  // Their hashes, sorted. None stands for every key.
};

}  // namespace quorate::replication
