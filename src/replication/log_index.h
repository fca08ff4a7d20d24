// Where in the log the stream lies, so that a primary can read back what its backlog has let go.
#pragma once

#include <deque>
#include <vector>

#include "base/codec.h"
#include "replication/disk.h"

namespace quorate::replication {

class LogIndex {
 public:
  // The Appended records of one part of the log begin with this part of the stream. The rest of them was cut.
  struct Span {
    Offset from;
    Offset to;
    LogMark log_from;
    LogMark log_to;

    QUORATE_FIXED_FIELDS(from, to, log_from, log_to)
  };

  explicit LogIndex(std::size_t span_bytes) : span_bytes_(span_bytes) {}

  // A record has been added at `from`, with the stream from `offset` to `end`.
  void appended(Offset offset, Offset end, LogMark from, LogMark to);
  void cut(Offset end);
  // Forgets the spans that begin before that place in the log.
  void trim(LogMark start);
  void clear() { spans_.clear(); }
  std::vector<Span> spans() const { return {spans_.begin(), spans_.end()}; }
  void restore(const std::vector<Span>& spans);

  std::optional<Offset> start() const {
    return spans_.empty() ? std::nullopt : std::optional(spans_.front().from);
  }
  // The span that holds that byte of the stream, if any does.
  std::optional<Span> find(Offset offset) const;

 private:
  std::size_t span_bytes_;
  std::deque<Span> spans_;  // Each goes on where the one before it ends.
  bool open_ = false;       // The last one may grow.
};

}  // namespace quorate::replication
