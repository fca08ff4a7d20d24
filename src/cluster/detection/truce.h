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
  // The longest, lately. Other nodes' answers may be waiting as long for their own bus threads.
  Duration bus_wait() const { return bus_.wait(timers_.now()); }

 private:
  const Timers& timers_;
  replication::Starvation data_;
  replication::Starvation bus_;
};

}  // namespace quorate::cluster
