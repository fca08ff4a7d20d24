// Reads a logger's tail back from its log, one span of the index at a time.
#pragma once

#include <memory>
#include <optional>
#include <string>

#include "replication/copy.h"

namespace quorate::replication {

class TailReader {
 public:
  enum class Step { kWaiting, kRead, kFailed };

  // It reads the tail as far as that is synced now.
  explicit TailReader(Copy& copy)
      : copy_(copy),
        tail_(copy.tail().id()),
        end_(copy.tail().synced_end()),
        cursor_(copy.disk().open_cursor()) {}

  bool current() const { return tail_ == copy_.tail().id(); }
  Offset end() const { return end_; }
  // Appends some of the bytes at `from`, which lies before end(). After kWaiting, call it with the same
  // offset.
  Step read(Offset from, std::string& out);

 private:
  Copy& copy_;
  CopyId tail_;
  Offset end_;
  std::unique_ptr<LogCursor> cursor_;
  std::optional<LogIndex::Span> fetching_;
};

}  // namespace quorate::replication
