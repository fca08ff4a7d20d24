// Reads the stream back from this copy's own log, a span at a time, for a follower that is further behind
// than the backlog reaches.
#pragma once

#include "replication/copy.h"

namespace quorate::replication {

class LogReplay {
 public:
  explicit LogReplay(Copy& copy) : copy_(&copy), cursor_(copy.disk().open_cursor()) {}

  // Some of the stream from there on, valid until the next call. Empty while the disk is at work, which then
  // asks for a turn, and once it has failed.
  std::string_view read(Offset from);
  // The log has been compacted, or cannot be read.
  bool failed() const { return failed_; }

 private:
  void fetch(Offset from);
  void collect();

  Copy* copy_;
  std::unique_ptr<LogCursor> cursor_;
  std::optional<LogIndex::Span> fetching_;
  Offset start_;
  std::string bytes_;  // The stream from start_ on.
  bool failed_ = false;
};

}  // namespace quorate::replication
