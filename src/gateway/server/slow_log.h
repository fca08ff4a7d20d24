// The latest slow requests, for /slow and for the process's log.
#pragma once

#include <deque>

#include "gateway/core/slow_request.h"

namespace quorate::gateway {

class SlowLog {
 public:
  void add(SlowRequest request);
  // Call it every turn. It logs the slowest of each second that has any.
  void tick(Instant now);
  // One line for each, newest first. The right to SLOWLOG suffices, so it shows no key, value or error text.
  std::string text() const;

 private:
  struct Entry {
    std::int64_t unix_micros;
    SlowRequest request;
  };

  std::deque<Entry> entries_;
  std::size_t unlogged_ = 0;
  SlowRequest slowest_;  // Of those.
  Instant next_line_{};
};

}  // namespace quorate::gateway
