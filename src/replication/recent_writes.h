// Where in the stream each key was last written, so that a read waits only for writes that it may have seen
// (N1). Keys that share a cell wait for each other's writes, which is slower and never wrong.
#pragma once

#include <algorithm>
#include <vector>

#include "replication/progress.h"

namespace quorate::replication {

class RecentWrites {
 public:
  // Every key counts as written at `inherited`.
  explicit RecentWrites(Offset inherited) : any_key_(inherited) {}

  void note(const Footprint& written, Offset end) {
    if (!written) any_key_ = end;
    for (const std::uint64_t hash : written.value_or(Keys())) cells_[hash % kCells] = end;
  }
  Offset last_among(Keys keys) const {
    Offset last = any_key_;
    for (const std::uint64_t hash : keys) last = std::max(last, cells_[hash % kCells]);
    return last;
  }

 private:
  // At 10,000 writes a second and a sync of 5 ms, about one read in fifty meets another key's write.
  static constexpr std::size_t kCells = 4096;

  std::vector<Offset> cells_ = std::vector<Offset>(kCells);
  Offset any_key_;
};

}  // namespace quorate::replication
