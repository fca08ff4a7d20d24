// A primary's followers, and which of them it waits for: the wait set (S2), admission (S3) and eviction.
#pragma once

#include <map>
#include <vector>

#include "replication/downstream.h"

namespace quorate::replication {

class Followers {
 public:
  Followers(Context& context, Rounds& rounds, Instant now);

  // Brings the wait set in line with the context's View.
  void view_changed(Instant now);
  void settled(CopyId copy, Instant now);

  // Each is false if the link must be closed.
  bool greet(LinkId link, const wire::Hello& hello, Instant now);
  bool receive(LinkId link, const wire::Ack& ack, Instant now);
  void link_closed(LinkId link, Instant now);
  // No copy counts as late or silent before then.
  Instant excused_until() const { return excused_until_; }
  void excuse_until(Instant until) { excused_until_ = std::max(excused_until_, until); }
  void close_links();

  // The latest round that the whole wait set has acknowledged.
  Round acknowledged() const;
  // Called just after a round is sealed.
  void round_sealed(Instant now);
  // Sends, admits and evicts. Returns when to call again.
  Instant turn(Instant now);

  // Asks every copy, this one too, to sync the stream through its present end, and returns that.
  Offset request_sync();
  // How much of it the whole wait set had synced at the last count.
  void count_syncs();
  Offset synced() const { return synced_; }
  // The oldest part of the stream that a linked follower lacks.
  Offset needs() const;
  std::vector<FollowerStats> stats() const;

 private:
  enum class Admission {
    kNone,
    kWaitedFor,  // In the wait set. Nothing was claimed, so it may leave at any time.
    kAsked,      // A claim may name it, so it stays until the agent says Settled.
  };
  struct Peer {
    Member member;
    bool in_record = false;
    Admission admission = Admission::kNone;
    std::optional<Downstream> downstream;
    Round acknowledged;
    Offset synced;
    Instant progress_at;          // When it last acknowledged more, or was given a round while it owed none.
    Instant hung_up_at = kNever;  // When its end closed the link, if it has made no other since.
    std::string unfit;            // Why it must leave the record, however timely it is.

    bool waited_for() const { return in_record || admission != Admission::kNone; }
  };
  struct Penalty {
    Instant until;
    Duration length;
  };

  Peer* find(CopyId copy);
  Peer* find(LinkId link);
  void unlink(Peer& peer, Instant now);
  void penalize(Peer& peer, Instant now);
  void admit(Peer& peer, Instant now);
  void evict(Instant now);
  bool past_backlog_limit(Offset offset) const;
  bool has_hung_up(const Peer& peer, Instant now);
  Duration lateness(const Peer& peer, Instant now) const;

  Context& context_;
  Rounds& rounds_;
  std::vector<Peer> peers_;
  std::map<NodeId, Penalty> penalties_;
  std::vector<std::pair<LinkId, Instant>> refused_;  // Links that the other end should close by then.
  Instant judge_at_{};
  Instant excused_until_{};
  Offset sync_to_;
  Offset synced_;
  Offset inherited_;
};

}  // namespace quorate::replication
