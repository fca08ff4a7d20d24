// Counts the time that has surely passed since the cluster was last recovered, whatever the hosts' clocks say
// (D6). It is the time for which nodes have run, and they pass it on to each other.
#pragma once

#include "cluster/gossip/learner.h"
#include "cluster/runtime/event_log.h"
#include "cluster/runtime/timers.h"
#include "cluster/state/local_map.h"

namespace quorate::cluster {

class SureTime {
 public:
  SureTime(const LocalMap& map, const Timers& timers, Learner& learner, const EventLog& log)
      : map_(map), timers_(timers), learner_(learner), log_(log), counted_until_(timers.now()) {}

  // Updates the map's `sure_number` and `clock_is_beyond_proof`. Returns whether the map is worth saving.
  bool turn();

 private:
  const LocalMap& map_;
  const Timers& timers_;
  Learner& learner_;
  const EventLog& log_;
  Instant counted_until_;
  std::uint64_t save_at_ = 0;
};

}  // namespace quorate::cluster
