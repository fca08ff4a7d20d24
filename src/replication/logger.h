// A joiner's part as a logger (L1). While its shard has one full copy, it takes the stream a second time, on
// a link of its own, and syncs that as its tail. So the shard's writes never queue behind a full copy or a
// long catch-up, and they go on if either starts again.
#pragma once

#include "replication/context.h"
#include "replication/frames.h"

namespace quorate::replication {

class Logger {
 public:
  explicit Logger(Context& context) : context_(context), tail_(context.copy.tail()) {}

  LinkId link() const { return session_.link; }
  bool logging() const { return session_.welcomed; }

  // For a frame on its link. False if that must be closed.
  bool receive(const wire::Frame& frame, Instant now);
  void link_closed(Instant now);
  // `joining`: the node's copy is linked to the View's primary. Returns when to call again.
  Instant turn(bool joining, Instant now);
  // The loop did not turn for a while, so silence until now proves nothing.
  void stalled(Instant now) { heard_at_ = now; }
  // Acknowledges nothing more under the tail's id (L4).
  void stop();

 private:
  Instant connect(bool joining, Instant now);
  bool welcomed(const wire::Welcome& welcome);
  void acknowledge();

  Context& context_;
  Tail& tail_;
  Instant wanted_since_ = kNever;
  Instant retry_at_{};
  Duration retry_after_{};
  Instant heard_at_{};

  struct Session {
    LinkId link;
    CopyId id;
    ShardId shard;
    Epoch epoch;
    Tenure tenure;
    Offset anchor;
    bool imaged = false;
    bool welcomed = false;
    Round round;
    bool owes_answer = false;  // At once, and not with the end of a sync.
    wire::Ack acked;
  } session_;
};

}  // namespace quorate::replication
