#include "replication/compaction_turns.h"

#include <algorithm>

namespace quorate::replication {

void CompactionTurns::begin() {
  asking_.clear();
  running_ = false;
}

void CompactionTurns::note(CopyId copy, Compaction state) {
  running_ |= state == Compaction::kRunning;
  if (state != Compaction::kWanted) return;
  asking_.push_back(copy);
  if (std::ranges::count(queue_, copy) == 0) queue_.push_back(copy);
}

CopyId CompactionTurns::next() {
  std::erase_if(queue_, [&](CopyId copy) { return std::ranges::count(asking_, copy) == 0; });
  return running_ || queue_.empty() ? CopyId() : queue_.front();
}

}  // namespace quorate::replication
