// A primary's batches from sealing to confirmation (S1). Commands join the open round; sealing it fixes the
// end of its batch, which is sent only afterwards.
#pragma once

#include <deque>

#include "replication/context.h"

namespace quorate::replication {

class Rounds {
 public:
  Rounds(Context& context, Instant now);

  // Adds commands that just ran to the open round, and returns it.
  Round executed(std::string_view entries);
  // Applies entries that no command made, and adds them likewise. Empty if they are malformed.
  std::optional<Round> execute(std::string_view entries);

  // Seals the open round if commands wait for it and it may go, or if a heartbeat is due.
  bool seal(Instant now);
  // When to try that again, unless something happens first.
  Instant due() const;
  // Confirms the rounds up to `acknowledged` that this copy's log has too, and releases their replies.
  void confirm(Round acknowledged, Instant now);

  Round sealed() const { return context_.last_round; }
  Offset sealed_end() const { return sealed_end_; }
  Round confirmed() const { return confirmed_; }
  // No reply is held, and every copy in the wait set has the whole stream.
  bool drained() const;
  // A round was confirmed lately, and was sent since the loop last stalled.
  bool fresh(Instant now) const { return now < fresh_until_; }
  void stalled(Instant now) { stalled_at_ = now; }
  // Since when the oldest round has waited for this copy's own log with no progress.
  Instant waiting_for_log_since(Instant now);

 private:
  struct Sealed {
    Round round;
    Offset end;
    LogMark mark;
    bool needs_sync;
    bool empty;
    bool wanted;  // It is no mere heartbeat.
    Instant at;
  };

  Instant seal_at() const;
  LogMark log_reach(const Sealed& sealed) const;
  bool logged(const Sealed& sealed) const;

  Context& context_;
  std::deque<Sealed> in_flight_;
  bool wanted_ = true;
  unsigned crowd_ = 0;  // Commands that came while the last round was in flight.
  Offset sealed_end_;
  Instant sealed_at_;
  Round confirmed_;
  Duration round_time_{};  // A moving average.
  LogMark log_reached_;
  Instant log_moved_at_{};
  Instant stalled_at_;
  Instant fresh_until_{};
};

}  // namespace quorate::replication
