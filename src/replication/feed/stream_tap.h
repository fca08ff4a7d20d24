// Reads a copy's stream in whole requests, from memory or else from its log.
#pragma once

#include "replication/log_replay.h"

namespace quorate::feed {

class StreamTap {
 public:
  StreamTap(replication::Copy& copy, Offset from) : copy_(copy), at_(from) {}

  // The next entries that end by `limit`, with no group cut short. They last until the next call. Empty while
  // the disk is at work, or a large request has yet to be read to its end.
  std::string_view take(Offset limit);
  Offset at() const { return at_; }
  bool awaits_disk() const { return awaits_disk_; }  // Which then asks for a turn.
  bool failed() const { return replay_ && replay_->failed(); }
  // Whether all up to there has been read, and does not end with a request.
  bool is_stuck_before(Offset limit) const { return stuck_ && at_ < limit && read_end() >= limit; }
  Offset read_end() const { return at_ + (bytes_.size() - taken_); }

 private:
  replication::Copy& copy_;
  Offset at_;
  std::string bytes_;
  std::size_t taken_ = 0;    // Of those, by the last call.
  std::size_t scanned_ = 0;  // Of the others: entries of a group that is still open.
  bool stuck_ = false;
  bool awaits_disk_ = false;
  std::optional<replication::LogReplay> replay_;
};

}  // namespace quorate::feed
