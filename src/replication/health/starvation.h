// Whether a thread lacks processor time. Its own waits then swamp the differences between other nodes, and
// any further work that it does makes it later still.
#pragma once

#include <algorithm>
#include <utility>

#include "base/processor_waits.h"
#include "replication/recent_worst.h"

namespace quorate::replication {

class Starvation {
 public:
  void observe(ProcessorWaits waits, Instant now) {
    if (waits.count <= last_.count) return;
    const ProcessorWaits before = std::exchange(last_, waits);
    // The mean, since many short waits are those of a busy machine that still keeps pace.
    const Duration mean =
        (waits.total - before.total) / static_cast<std::int64_t>(waits.count - before.count);
    const Duration wait = std::min(mean, kLongestWait);
    recent_.add(wait, now);
    if (wait >= kStarvingWait) until_ = std::max(until_, now + kWaitsToRecover * wait);
  }

  Duration wait(Instant now) const { return recent_.value(now); }  // The longest, lately.
  Instant until() const { return until_; }                         // It counts as starved before then.

 private:
  static constexpr Duration kStarvingWait = 20ms;
  static constexpr Duration kLongestWait = 250ms;
  static constexpr int kWaitsToRecover = 8;

  ProcessorWaits last_;
  RecentWorst recent_{500ms};
  Instant until_{};
};

}  // namespace quorate::replication
