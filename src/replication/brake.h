// Slows a primary's writes for work that must end, and that would not if the stream kept its pace: a
// snapshot, a full copy, a catch-up, a backup or a move. None of this bears on safety.
#pragma once

#include <algorithm>

#include "base/ids.h"
#include "base/time.h"
#include "replication/options.h"

namespace quorate::replication {

// One for each such piece of work. Beyond an allowance, the stream may grow by half of what the work handles.
// The work earns the wait by its own progress, so one that has stalled or crawls holds up next to nothing.
// If the stream outruns it all the same, the brake lets go for a while.
class Brake {
 public:
  static constexpr Duration kLongestHold = 200ms;

  // `end` is the stream's end as the work begins.
  Brake(const Options& options, Offset end);

  // Of those bytes, the `repeated` names take time but no space in a snapshot, and make none for the stream.
  void handled(std::uint64_t bytes, std::uint64_t repeated = 0) {
    handled_ += bytes;
    lasting_ += bytes - std::min(bytes, repeated);
  }
  // Until when writes should wait, which is usually in the past. Call it in every turn.
  Instant holds_until(Offset end, Instant now);
  // The work has caught up, and owes nothing.
  void forgive() { debt_ = 0; }
  Instant let_go_until() const { return let_go_until_; }

 private:
  // What has happened since the debt passed the allowance, or since that was last judged.
  struct Trial {
    Instant since = kNever;
    std::uint64_t grown = 0;
    std::uint64_t handled = 0;
  };

  std::uint64_t allowance_;
  Offset end_;
  std::uint64_t handled_ = 0;  // Since the last turn.
  std::uint64_t lasting_ = 0;
  std::uint64_t debt_ = 0;
  Instant earned_until_{};
  Trial trial_;
  Instant let_go_until_{};
};

// Turns the brakes' wishes into short holds. Between two of them every waiting client gets its turn, so none
// waits for long enough to be refused.
class WriteHold {
 public:
  bool holding() const { return since_ != kNever; }
  // Returns when to call again.
  Instant turn(Instant wanted_until, Instant now, Duration longest = Brake::kLongestHold);

 private:
  Instant since_ = kNever;
  Instant open_until_{};
};

}  // namespace quorate::replication
