// A primary's link to one follower: sends it the stream, and among that the pieces of a snapshot if it
// rebuilds or repairs itself.
#pragma once

#include "replication/brake.h"
#include "replication/frames.h"
#include "replication/log_replay.h"
#include "replication/piece_sender.h"
#include "replication/rounds.h"

namespace quorate::replication {

class Downstream {
 public:
  // Sends the Welcome.
  Downstream(Context& context, LinkId link, const wire::Welcome& welcome, Instant now);

  LinkId link() const { return link_; }
  const wire::Ack& acked() const { return acked_; }
  bool taking_snapshot() const { return pieces_.walking(); }
  // It is so far behind that the stream comes from the log on disk.
  bool replaying() const { return replay_ && !replay_->failed(); }
  bool replay_failed() const { return replay_ && replay_->failed(); }
  Instant give_up_at(Instant excused_until) const {
    return std::max(heard_at_, excused_until) + context_->timing().patience(!acked_.whole);
  }

  // False if it acknowledges what was never sent.
  bool receive(const wire::Ack& ack, Instant now);
  // False if it is not repairing itself, or the request is malformed.
  bool receive(const wire::Wanted& wanted) { return pieces_.receive(wanted); }
  // Sends what the link has room for, asking for a sync through `sync_to`. Returns when to call again.
  Instant send(const Rounds& rounds, Offset sync_to, bool waited_for, Instant now);
  // Sends an empty batch, which the follower answers at once. If an earlier packet was lost, in either
  // direction, the gap that this shows makes TCP send it again without waiting for its timer.
  void nudge(Instant now);
  // As Brake::write_limit, for a follower that replies do not wait for.
  Offset write_limit(Instant now);
  // In its place, while the follower must hold no write.
  void forgive() { brake_ = Brake(context_->options, context_->copy.end()); }
  Instant lets_go_until() const { return brake_.let_go_until(); }
  void set_compaction_turn(bool its_turn) { may_compact_ = its_turn; }

 private:
  bool has_room() const;
  Offset commit() const;
  Urgency urgency() const;
  // Returns how many bytes it sent, which are at most `most`.
  std::size_t send_stream(const Rounds& rounds, Offset sync_to, std::size_t window, std::size_t most,
                          Instant now);

  Context* context_;
  LinkId link_;
  Offset sent_;
  Round sent_round_;
  Offset sync_asked_;
  Instant sent_at_;
  wire::Ack acked_;
  Instant heard_at_;
  Brake brake_;
  BulkPace pace_;

  std::optional<LogReplay> replay_;
  PieceSender pieces_;
  bool may_compact_ = false;
};

}  // namespace quorate::replication
