// Slows a primary's writes for work that must end, and that would not if the stream kept its pace: a
// snapshot, a full copy, a catch-up, a backup or a move. None of this bears on safety.
#pragma once

#include <algorithm>

#include "base/ids.h"
#include "base/time.h"
#include "replication/options.h"

namespace quorate::replication {

inline constexpr Offset kNoWriteLimit{UINT64_MAX};

// One for each such piece of work. Beyond an allowance, the stream may grow by half of what the work handles.
// The work earns the wait by its own progress, so one that has stalled or crawls holds up next to nothing.
// If the stream outruns it all the same, the brake lets go for a while.
class Brake {
 public:
  // After this long with no room, one write passes, however large the last one was.
  static constexpr Duration kLongestHold = 500ms;
  // How long work that a peer has just asked for is trusted.
  static constexpr Duration kFirstProgressWithin = 100ms;

  // `end` is the stream's end as the work begins. It need show no progress before `trusted_until`.
  Brake(const Options& options, Offset end, Instant trusted_until = {});

  // Of those bytes, the `repeated` names take time but no space in a snapshot, and make none for the stream.
  void handled(std::uint64_t bytes, std::uint64_t repeated = 0) {
    handled_ += bytes;
    lasting_ += bytes - std::min(bytes, repeated);
  }
  // This much of the stream has turned out to be of no concern to the work.
  void skipped(std::uint64_t bytes) { handled(2 * bytes); }
  // Writes should wait while the stream ends beyond this. Call it in every turn.
  Offset write_limit(Offset end, Instant now);
  // The stream has used up most of its allowance, so writes are slowed or soon will be.
  bool pressed() const { return debt_ > allowance_ / 2; }
  // The work has caught up, and owes nothing.
  void forgive() { debt_ = 0; }
  Instant let_go_until() const { return let_go_until_; }

 private:
  // What has happened since the brake was pressed, or since that was last judged.
  struct Trial {
    Instant since = kNever;
    std::uint64_t grown = 0;
    std::uint64_t handled = 0;
    unsigned lost_before = 0;  // In a row.
  };

  void judge(std::uint64_t grown, std::uint64_t handled, Instant now);

  std::uint64_t allowance_;
  Offset end_;
  std::uint64_t handled_ = 0;  // Since the last turn.
  std::uint64_t lasting_ = 0;
  std::uint64_t debt_ = 0;
  Instant earned_until_;
  Instant had_room_at_{};
  Trial trial_;
  Instant let_go_until_{};
};

// Holds a primary's writes while a disk is about to be short. Between two holds every waiting client gets its
// turn, so none waits for long enough to be refused.
class WriteHold {
 public:
  bool holding() const { return since_ != kNever; }
  // Returns when to call again.
  Instant turn(bool wanted, Instant now);

 private:
  Instant since_ = kNever;
  Instant open_until_{};
};

}  // namespace quorate::replication
