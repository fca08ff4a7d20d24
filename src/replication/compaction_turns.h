// A shard's copies compact one at a time, in the order in which they ask their primary. A copy that cannot
// wait goes out of turn, so nothing rests on this.
#pragma once

#include <cstdint>
#include <vector>

#include "base/ids.h"

namespace quorate::replication {

enum class Compaction : std::uint8_t { kNone, kWanted, kRunning };

class CompactionTurns {
 public:
  // Call begin(), and then note() for every copy.
  void begin();
  void note(CopyId copy, Compaction state);
  // The copy that may start now, if any.
  CopyId next();

 private:
  std::vector<CopyId> queue_;
  std::vector<CopyId> asking_;
  bool running_ = false;
};

}  // namespace quorate::replication
