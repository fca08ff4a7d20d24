// Whether this node has lacked processor time for some seconds, so that another copy should lead its shard.
#pragma once

#include "base/processor_waits.h"
#include "cluster/runtime/timers.h"

namespace quorate::cluster {

class ProcessorShare {
 public:
  explicit ProcessorShare(const Timers& timers) : timers_(timers), began_(timers.now()) {}

  void observe(ProcessorWaits data_thread) { waits_ = data_thread; }
  // Call it for each turn. The kernel counts no wait while a process is stopped or held to a quota, but its
  // timers are then late.
  void note_turn(Duration late);

  bool starved() const { return starved_; }
  // Far from starved, so that two nodes of about the same pace do not pass a shard back and forth.
  bool ample() const { return ample_periods_ >= kPeriods && !starved_; }

 private:
  static constexpr unsigned kPeriods = 5;

  void end_period();

  const Timers& timers_;
  Instant began_;  // The present period.
  Duration lost_{};
  ProcessorWaits waits_before_;
  ProcessorWaits waits_;
  unsigned score_ = 0;          // It rises with each starved period, and falls with each sound one.
  unsigned ample_periods_ = 0;  // In a row.
  bool starved_ = false;
};

}  // namespace quorate::cluster
