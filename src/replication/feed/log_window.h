// The part of its log that a copy keeps for feeds whose readers are behind or away. Every copy does, since
// any may be the primary when a reader returns.
#pragma once

#include <deque>

#include "replication/disk.h"
#include "replication/feed/messages.h"

namespace quorate::feed {

class LogWindow {
 public:
  // Where that part begins, now that the log ends at `end`. A log that it has not watched grow counts as new.
  replication::LogMark start(replication::LogMark end, Instant now) {
    if (ends_.empty() || now >= ends_.back().first + kKeepLogFor / 32) ends_.emplace_back(now, end);
    for (; now >= ends_.front().first + kKeepLogFor; ends_.pop_front()) start_ = ends_.front().second;
    return start_;
  }

 private:
  std::deque<std::pair<Instant, replication::LogMark>> ends_;
  replication::LogMark start_;
};

}  // namespace quorate::feed
