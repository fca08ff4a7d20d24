// Keeps lateness from causing more work. While this node lacks processor time it sends no echoes and convicts
// no one by comparison. It still probes, reports silence, keeps its deadlines and votes.
#pragma once

#include <algorithm>

#include "cluster/runtime/timers.h"
#include "replication/health/starvation.h"

namespace quorate::cluster {

class Truce {
 public:
  explicit Truce(const Timers& timers) : timers_(timers) {}

  void observe(ProcessorWaits data_thread, ProcessorWaits bus_thread) {
    data_.observe(data_thread, timers_.now());
    bus_.observe(bus_thread, timers_.now());
  }

  Instant until() const { return std::max(data_.until(), bus_.until()); }
  bool holds() const { return !timers_.reached(until()); }
  // How long other nodes' answers may be waiting for a processor, to go by this node's own waits. A scheduler
  // keeps a few threads waiting far longer than most. The data thread's waits count for less, since a bus
  // thread may outrank it.
  Duration likely_delay() const {
    return 4 * std::max(bus_.wait(timers_.now()), std::min<Duration>(data_.wait(timers_.now()), 50ms));
  }

 private:
  const Timers& timers_;
  replication::Starvation data_;
  replication::Starvation bus_;
};

}  // namespace quorate::cluster
