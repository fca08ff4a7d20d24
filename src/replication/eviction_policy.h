// Decides which followers should leave the in-sync set, and when one may come back. Samples go in and
// verdicts come out. A wrong verdict costs time or a copy, and never a write.
//
// It keeps the Evidence, and decides when the Judge is asked. The rules are the Judge's.
#pragma once

#include <string>
#include <vector>

#include "replication/health/judge.h"
#include "replication/health/probation.h"
#include "replication/health/self_doubt.h"

namespace quorate::replication {

class EvictionPolicy {
 public:
  EvictionPolicy(const Timing& timing, Instant now);

  // ---- Samples ----

  void view_changed(const View& view, Instant now);
  void linked(const Member& member, Instant now);
  // `hung_up`: the follower's end closed it.
  void unlinked(CopyId copy, bool hung_up, Instant now);
  void commands_ran() { busy_ = commands_in_slice_ = true; }
  void sealed(const Barrier& barrier, Instant now);
  // `end` is how much of the stream it has.
  void acknowledged(CopyId copy, const Progress& progress, Offset end, Instant now);
  void own_disk_synced(Offset end, Instant now);
  bool wants_packet_counts(Instant now) const { return now >= slice_ends_; }
  void counted(CopyId copy, PacketCounts counts);
  void waited(ProcessorWaits waits, Instant now) {
    evidence_.starvation.observe(waits, now);
  }  // This thread.
  // The copy must leave the record, however timely it is.
  void unfit(CopyId copy, std::string reason, Instant now);
  // That time makes no copy late, and none counts as silent before its end.
  void excuse(Instant from, Instant until);
  void began_admission(CopyId copy, Instant now);
  // Replies no longer wait for it: it was evicted, or its admission came to nothing.
  void left(CopyId copy, Instant now);

  // ---- Verdicts ----

  Instant due() const;
  Verdicts judge(Instant now);
  // The shard takes no writes without another copy, or soon will not.
  bool needs_a_copy(Instant now) const { return at(now).copies_needed() > 0; }
  bool may_admit(const Member& member, Instant now) const;
  bool stalls_admission(CopyId copy, Instant now) const;
  // As ShardCopy::out_of_reach.
  std::vector<NodeId> out_of_reach(Instant now) const { return at(now).out_of_reach(); }
  const WaitClock& clock() const { return evidence_.clock; }

 private:
  using Row = Evidence::Row;

  Judge at(Instant now) const { return {evidence_, timing_, now}; }
  Row& track(const Member& member, Instant now);
  void forget_the_gone();
  void restart_silence(Row& row, Instant now) const;
  void end_silence(Row& row, Instant now);
  void look(Row& row, Verdicts& verdicts, Instant now);
  void end_slice(Verdicts& verdicts, Instant now);
  std::optional<Symptom> own_symptom(Instant now);
  void apply_deadlines(Verdicts& verdicts, Instant now);

  const Timing& timing_;
  Evidence evidence_;
  Probation probation_{timing_};
  SelfDoubt self_doubt_{timing_};
  // These two are for changes, which must not wait for the long pauses that plain load brings.
  SelfDoubt link_doubt_{timing_};   // Every link loses packets.
  SelfDoubt first_doubt_{timing_};  // One link does, or rounds have become slower. It excuses no follower.
  Instant deadlines_at_{};
  Instant slice_ends_;
  Duration own_lateness_{};  // In this slice.
  bool busy_ = false;        // Clients may be waiting.
  bool commands_in_slice_ = false;
};

}  // namespace quorate::replication
