// The time after an outage in which nobody is shed: a few seconds, and then for as long as the backlog
// shrinks.
#pragma once

#include <algorithm>
#include <cstddef>

#include "base/time.h"

namespace quorate::overload {

struct Backlog {
  void add(const Backlog& other) { bytes += other.bytes, is_late |= other.is_late; }

  std::size_t bytes = 0;
  bool is_late = false;
};

class Excuse {
 public:
  bool holds(Instant now) const { return now < until_; }
  void begin(Instant now) { until_ = now + kAtFirst, bytes_ = 0; }
  void last_as_long_as(const Excuse& other) { until_ = std::max(until_, other.until_); }
  void judge(const Backlog& backlog, Instant now) {
    if (!holds(now)) return;
    if (now + kWhileShrinking < until_) {
      bytes_ = backlog.bytes;
    } else if (backlog.bytes < bytes_ - bytes_ / 32 && backlog.is_late) {
      bytes_ = backlog.bytes;
      until_ = now + kWhileShrinking;
    }
  }

 private:
  static constexpr Duration kAtFirst = 3s;
  static constexpr Duration kWhileShrinking = 1s;

  Instant until_ = Instant::min();
  std::size_t bytes_ = 0;
};

}  // namespace quorate::overload
