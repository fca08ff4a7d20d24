// Decides which followers should leave the in-sync set, and when one may come back. Samples go in and
// verdicts come out. A wrong verdict costs time or a copy, and never a write.
//
// The fixed deadlines are here, and hold whatever the other copies do. The Comparison acts much sooner.
#pragma once

#include <string>
#include <vector>

#include "replication/comparison.h"
#include "replication/sync_wait.h"
#include "replication/wait_clock.h"

namespace quorate::replication {

class EvictionPolicy {
 public:
  EvictionPolicy(const Timing& timing, Instant now) : timing_(timing), comparison_(timing, now) {}

  // ---- Samples ----

  void view_changed(const View& view, Instant now);
  void linked(const Member& member, Instant now);
  // `hung_up`: the follower's end closed it.
  void unlinked(CopyId copy, bool hung_up, Instant now);
  void commands_ran() { comparison_.commands_ran(); }
  void sealed(const Barrier& barrier, Instant now);
  // `end` is how much of the stream it has.
  void acknowledged(CopyId copy, const Progress& progress, Offset end, Instant now);
  void own_disk_synced(Offset end, Instant now);
  bool wants_packet_counts(Instant now) const { return comparison_.slice_is_over(now); }
  void counted(CopyId copy, PacketCounts counts) { comparison_.counted(copy, counts); }
  // The copy must leave the record, however timely it is.
  void unfit(CopyId copy, std::string reason, Instant now);
  // That time makes no copy late, and none counts as silent before its end.
  void excuse(Instant from, Instant until);
  void began_admission(CopyId copy, Instant now);
  // Replies no longer wait for it: it was evicted, or its admission came to nothing.
  void left(CopyId copy, Instant now);

  // ---- Verdicts ----

  Instant due() const { return std::min(judge_at_, comparison_.due()); }
  Verdicts judge(Instant now);
  // The shard takes no writes without another copy, or soon will not.
  bool needs_a_copy(Instant now) const;
  bool may_admit(const Member& member, Instant now) const;
  bool stalls_admission(CopyId copy, Instant now) const;
  // As ShardCopy::out_of_reach.
  std::vector<NodeId> out_of_reach(Instant now) const;
  const WaitClock& clock() const { return clock_; }

 private:
  struct Follower {
    Member member;
    bool in_record = false;
    bool linked = false;
    Progress reached;
    Offset end;
    Duration progress_at;         // When it last acknowledged more, or was given a round while it owed none.
    Instant hung_up_at = kNever;  // When its end closed the link, if it has made no other since.
    Instant overdue_until{};      // Its eviction for lateness may yet be chosen.
    std::string unfit;
    bool proven_slow = false;  // By more than one silence.
    SyncWait sync_wait;
  };

  Follower& track(const Member& member, Instant now);
  Duration lateness(const Follower& follower, Instant now) const;
  Duration allowing_for_syncs(Duration deadline) const;
  std::size_t witnesses() const { return std::max(min_copies_, 2U) - 1; }
  void apply_deadlines(Verdicts& verdicts, Instant now);
  bool has_hung_up(const Follower& follower, Instant now) const;

  const Timing& timing_;
  std::vector<Follower> followers_;  // Those that are linked or in the record.
  Comparison comparison_;
  Probation probation_{timing_};
  unsigned min_copies_ = 1;
  Barrier sealed_;
  Offset own_synced_;
  Instant judge_at_{};
  WaitClock clock_;
};

}  // namespace quorate::replication
