// Probes one run of one node, and keeps what has come of that.
#pragma once

#include "cluster/runtime/timers.h"
#include "cluster/state/local_map.h"
#include "cluster/timing.h"
#include "cluster/transport/outbox.h"

namespace quorate::cluster {

class Contact {
 public:
  Contact(const LocalMap& map, const Timing& timing, Timers& timers, Outbox& outbox, const NodeEntry& entry)
      : map_(map), timing_(timing), timers_(timers), outbox_(outbox), entry_(entry) {}

  const NodeEntry& entry() const { return entry_; }
  RunId run() const { return run_; }

  void on(const Probe& probe, Instant next_probe);  // One that shows that the link works both ways.
  void on_refusal() { refused_at_ = std::min(refused_at_, timers_.now()); }
  void probe_now();  // Unless a probe is still awaiting its answer.
  void knock_soon();
  void start_afresh();
  void turn(Duration probe_every);

  Instant heard() const { return heard_; }  // Or when the contact began.
  Instant overdue_at(Instant heard) const { return heard + timing_.probe_beat + timing_.probe_every / 2; }
  Instant refused_at() const { return refused_at_; }
  bool refused() const { return refused_at_ != kNever; }
  Instant asked_at() const { return asked_at_; }  // The first unanswered probe, if any.
  Instant doubted_at() const;  // When that has taken far longer than this node's usually do.

  // In rising order of certainty.
  bool troubled() const { return missed() || knock_at_ != kNever; }
  bool missed() const;
  bool absent() const;

 private:
  const LocalMap& map_;
  const Timing& timing_;
  Timers& timers_;
  Outbox& outbox_;
  const NodeEntry& entry_;
  const RunId run_ = entry_.run;
  bool answered_ = false;
  Instant heard_ = timers_.now();
  Instant next_probe_ = timers_.now();
  Instant asked_at_ = kNever;
  Duration slowest_answer_{};  // Lately.
  Instant knock_at_ = kNever;
  Duration knock_wait_{};
  Instant refused_at_ = kNever;
};

}  // namespace quorate::cluster
