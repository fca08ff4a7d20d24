// Follows the primary of one tenure: keeps a link to it, logs its batches and acknowledges them (S4).
#pragma once

#include <deque>

#include "replication/context.h"
#include "replication/frames.h"
#include "replication/piece_receiver.h"
#include "replication/primary_watch.h"

namespace quorate::replication {

class Follower {
 public:
  explicit Follower(Context& context);

  // Whether the context's View still names the tenure and address that it follows.
  bool current() const;
  Status::Phase phase() const;
  bool awaits_memory() const { return awaits_memory_; }

  // False if the link must be closed.
  bool receive(LinkId link, const wire::Frame& frame, Instant now);
  void link_closed(LinkId link, Instant now);
  Instant turn(Instant now) { return std::min(watch_.turn(now), tend_link(now)); }
  // The loop did not turn for a while, so silence until now proves nothing.
  void stalled(Instant now, Duration /*length*/) { heard_at_ = now; }
  // As ShardCopy::rest.
  Rest rest() const;
  // Acknowledges nothing more.
  void stop();

 private:
  // An acknowledgement that waits for the log.
  struct Owed {
    LogMark mark;
    Round round;
    Offset end;
  };

  bool in_sync() const;
  void await_memory(Instant now);
  Instant tend_link(Instant now);
  Instant connect(Instant now);
  bool is_overruled(const History& history, Offset end);
  bool welcomed(const wire::Welcome& welcome);
  bool reserve(std::size_t stream_bytes);
  bool lacks_room_for_its_entry() const;
  bool take(const wire::Batch& batch);
  bool take(const wire::Piece& piece);
  bool begin_repair(const wire::Welcome& welcome);
  void report_advance(Instant now);
  bool acknowledge();
  bool apply_now(Instant now);  // False if that spoiled the copy.
  Instant apply(Instant now, bool output_is_queued);
  void spoiled();

  Context& context_;
  Copy& copy_;
  const Tenure tenure_;
  const Address primary_;
  PrimaryWatch watch_{context_};

  Instant retry_at_{};
  Duration retry_after_;
  bool needs_rebuild_ = false;
  bool repair_failed_ = false;
  Instant applied_at_{};
  Instant next_advance_report_{};

  // All of this starts afresh with each link.
  struct Session {
    LinkId link;
    CopyId next_copy;
    CopyId repaired_copy;
    bool welcomed = false;
    Round round;
    Round urgent;            // The latest round that was.
    bool leisurely = false;  // As the latest batch was.
    bool sync = false;
    bool batch_came = false;
    bool nudged = false;                  // The primary wants an answer, even if there is no news.
    std::optional<PieceReceiver> pieces;  // Set once it is welcomed.
    std::deque<Owed> owed;
    wire::Ack acked;
    std::size_t unpaid = 0;  // Bytes of stream that it has taken with no room for them.
    std::size_t gained = 0;  // Bytes, since the last Advanced.
    bool caught_up = false;  // The same goes for this.
  } session_;
  Instant heard_at_{};
  bool awaits_memory_ = false;
};

}  // namespace quorate::replication
