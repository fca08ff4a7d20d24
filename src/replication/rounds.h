// A primary's batches from sealing to release. Commands join the open round; sealing it fixes the end of its
// batch, which is sent only afterwards. A round is *confirmed* once every follower has it (S1), and
// *committed* once every copy holds it as durably as the shard's record asks (N1).
#pragma once

#include <deque>

#include "replication/context.h"
#include "replication/imager.h"
#include "replication/recent_writes.h"
#include "replication/write_share.h"

namespace quorate::replication {

class Rounds {
 public:
  // The copy has just opened its tenure.
  Rounds(Context& context, Instant now);

  void view_changed();
  // Begins or ends the images that the View asks for. The copy knows by then which writes are lone.
  void follow_anchor();

  // Adds a command that just ran to the open round, and returns what its reply must wait for.
  Barrier executed(std::string_view entries, const Footprint& keys);
  // As ShardCopy::awaited.
  void awaited(const Barrier& barrier) {
    if (barrier.round <= sealed()) return;
    (reads_ride_with_writes() ? riding_ : urgent_) |= barrier.durable <= sealed_end_;
    write_share_.note(barrier.durable > sealed_end_);
  }
  // Applies entries that no command made, and adds them likewise. Empty if they are malformed.
  std::optional<Round> execute(std::string_view entries);

  void mark(const feed::Mark& mark);
  bool followed() const { return followed_; }
  void set_followed(bool followed) { followed_ = followed; }  // As in feed::TimeMark.

  // L8. No write may run while an image is owed, and no logger may join before all that are inherited are
  // paid.
  bool owes_image() const { return imager_ && imager_->owes(); }
  void start_images();
  void continue_image();

  // Seals the open round if commands wait for it and it may go, or if a heartbeat is due.
  bool seal(Instant now);
  // When to try that again, unless something happens first.
  Instant due() const;
  // Takes how far the whole wait set has acknowledged and synced, and releases the replies that this allows.
  void confirm(Round acknowledged, Offset synced, Instant now);

  // As Copy::check_offsets, with the rounds.
  void check_offsets() const;

  // Until when it would seal nothing, whatever commands ran.
  Instant rests_until() const;
  // Each acknowledgement wakes two processes. So while rounds are paced and most clients read, followers
  // acknowledge each at once, and report its sync with the next.
  bool leisurely() const { return context_.pace > 0us && write_share_.under(context_.options.few_writes); }
  // Whether only this copy's own log keeps the oldest round from being committed.
  bool awaits_only_log(Offset followers_synced) const;

  Round sealed() const { return context_.last_round; }
  Offset sealed_end() const { return sealed_end_; }
  // How much of the sealed stream every copy must sync.
  Offset must_sync() const { return must_sync_; }
  // The last round that some reply needs before any sync. Followers acknowledge the others with their syncs.
  Round last_urgent() const { return last_urgent_; }
  Round confirmed() const { return confirmed_; }
  Round committed() const { return committed_; }
  // When that round was sealed. No later tenure had begun by then.
  feed::Millis committed_time() const { return committed_time_; }
  // No reply is held, and every copy in the wait set has the whole stream. A heartbeat may be in flight.
  bool drained() const { return !wanted_ && last_wanted_ <= committed_; }
  // A round that was sent since the loop last stalled was lately confirmed, or for a write committed.
  bool fresh(bool write, Instant now) const { return now < (write ? writable_until_ : readable_until_); }
  void stalled(Instant now, Duration length);
  // Since when the oldest round has waited for this copy's own log with no progress.
  Instant waiting_for_log_since(Instant now);

 private:
  struct Sealed {
    Round round;
    Offset end;
    LogMark mark;
    bool needs_sync;
    Instant at;
    feed::Millis time;
  };

  bool needs_sync() const {
    return context_.view->ack_after == AckAfter::kDisk || context_.view->in_sync.size() == 1;
  }
  bool gathers_pipelines() const {
    return context_.options.gather_pipelines && context_.pace == 0us && needs_sync();
  }
  // A round for a few readers would split the clients into groups that each need their own syncs.
  bool reads_ride_with_writes() const {
    return gathers_pipelines() && !write_share_.under(1 - context_.options.few_writes);
  }
  bool has_riders() const { return riding_ || last_riding_ > confirmed_; }
  Instant heartbeat_at() const;
  Instant seal_at() const;
  LogMark log_reach(const Sealed& sealed) const;
  bool logged(const Sealed& sealed) const;
  void advance_confirmed(Round acknowledged, Instant now);
  void advance_commit(Offset synced, Instant now);

  Context& context_;
  RecentWrites recent_writes_;
  WriteShare write_share_;
  std::optional<Imager> imager_;
  Offset shown_;                    // How much of the stream replies may show.
  std::deque<Sealed> uncommitted_;  // Their rounds are consecutive, but for confirmed ones that had no bytes.
  bool wanted_ = true;
  bool urgent_ = false;  // As last_urgent(), of the open round.
  bool riding_ = false;  // A read waits for the open round, and has not made it urgent.
  unsigned crowd_ = 0;   // Commands that came while the last round was in flight.
  Offset sealed_end_;
  Instant sealed_at_;
  Offset must_sync_;
  Round last_urgent_;
  Round last_riding_;
  Round last_wanted_;  // It was no mere heartbeat.
  Round last_empty_;
  Round confirmed_;
  Round committed_;
  Instant committed_at_{};
  feed::Millis committed_time_ = 0;
  feed::Millis marked_time_ = 0;
  bool followed_ = context_.copy.stream().marks.followed();
  Duration round_time_{};                      // A moving average.
  Duration quickest_round_ = Duration::max();  // Under this record.
  LogMark log_reached_;
  Instant log_moved_at_{};
  Instant stalled_at_;
  bool recovering_ = false;  // No round that was sent since then has been committed.
  Instant readable_until_{};
  Instant writable_until_{};
};

}  // namespace quorate::replication
