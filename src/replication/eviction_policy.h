// Decides which followers should leave the in-sync set, and when one may come back. Samples go in and
// verdicts come out. A wrong verdict costs time or a copy, and never a write.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "replication/host.h"
#include "replication/timing.h"

namespace quorate::replication {

class EvictionPolicy {
 public:
  struct Verdicts {
    struct Eviction {
      CopyId copy;
      std::string reason;
    };
    std::vector<Eviction> evictions;  // Each is repeated while its reason lasts.
    bool abdicate = false;
  };

  explicit EvictionPolicy(const Timing& timing) : timing_(timing) {}

  // ---- Samples ----

  void view_changed(const View& view, Instant now);
  void linked(const Member& member, Instant now);
  // `hung_up`: the follower's end closed it.
  void unlinked(CopyId copy, bool hung_up, Instant now);
  void sealed(Round round, Instant now);
  void acknowledged(CopyId copy, Round round, Offset end, Instant now);
  // The copy must leave the record, however timely it is.
  void unfit(CopyId copy, std::string reason, Instant now);
  // No copy counts as late or silent before then.
  void excuse_until(Instant until) { excused_until_ = std::max(excused_until_, until); }
  void began_admission(CopyId copy, Instant now);
  // Replies no longer wait for it: it was evicted, or its admission came to nothing.
  void left(CopyId copy, Instant now);

  // ---- Verdicts ----

  Instant due() const { return judge_at_; }
  Verdicts judge(Instant now);
  bool may_admit(const NodeId& node, Instant now) const;
  bool stalls_admission(CopyId copy, Instant now) const;
  // As ShardCopy::out_of_reach.
  std::vector<NodeId> out_of_reach(Instant now) const;
  Instant excused_until() const { return excused_until_; }

 private:
  struct Follower {
    Member member;
    bool in_record = false;
    bool linked = false;
    Round acknowledged;
    Offset end;
    Instant progress_at;          // When it last acknowledged more, or was given a round while it owed none.
    Instant hung_up_at = kNever;  // When its end closed the link, if it has made no other since.
    std::string unfit;
  };
  struct Probation {
    Instant until;
    Duration length;
  };

  Follower& track(const Member& member, Instant now);
  Duration lateness(const Follower& follower, Instant now) const;
  bool has_hung_up(const Follower& follower, Instant now) const;

  const Timing& timing_;
  std::vector<Follower> followers_;  // Those that are linked or in the record.
  std::map<NodeId, Probation> probations_;
  unsigned min_copies_ = 1;
  bool short_of_copies_ = false;
  Round sealed_;
  Instant judge_at_{};
  Instant excused_until_{};
};

}  // namespace quorate::replication
