// The target's side of a slot move (S15): commits the source's entries through its own in-sync set, unserved.
#pragma once

#include <deque>

#include "replication/followers.h"

namespace quorate::replication {

// K1: whether the shard must decline slots that have these libraries, since they would run other code here.
// It then names one that differs in the counters.
bool declines_for_functions(Context& context, const std::optional<Libraries>& theirs);

class InboundMove {
 public:
  // Accepts the Offer for the View's incoming transfer.
  InboundMove(Context& context, Rounds& rounds, Followers& followers, LinkId link);

  LinkId link() const { return link_; }
  MoveId id() const { return transfer_.id; }
  bool started() const { return frames_received_ > 0; }
  bool active(Instant now) const { return now < active_until_; }  // It has executed a frame lately.

  // Each is false if the link must be closed.
  bool receive(const wire::MoveChunk& chunk);
  // Executes what has come, if `may_write`, and confirms what its rounds have.
  bool turn(bool may_write, Instant now);

 private:
  // Frames are confirmed once they are synced too, since the source may have promised that of them.
  struct Executed {
    Round round;
    Offset end;
    std::uint64_t frames;
    Duration laggards_due = Duration::max();  // By the followers' clock.
  };

  bool execute();
  void drop_laggards(Executed& awaited, Instant now);

  Context& context_;
  Rounds& rounds_;
  Followers& followers_;
  const LinkId link_;
  const Transfer transfer_;
  const std::unique_ptr<LibraryImport> library_;
  std::string waiting_;
  bool complete_ = false;
  std::optional<feed::Place> source_;
  std::uint64_t frames_received_ = 0;
  std::uint64_t frames_executed_ = 0;
  std::deque<Executed> unconfirmed_;
  Instant active_until_{};
};

}  // namespace quorate::replication
