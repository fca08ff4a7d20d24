// Measures how late this node's probes are answered. When the network or the machines are overloaded, silence
// means less, and each probe or repeat adds to the load. So the timers for both are stretched alike.
#pragma once

#include <cstdint>
#include <map>

#include "cluster/detection/truce.h"
#include "cluster/runtime/timers.h"
#include "cluster/state/local_map.h"
#include "cluster/timing.h"
#include "cluster/wire/messages.h"

namespace quorate::cluster {

class Lag {
 public:
  Lag(const Timing& usual, const Timers& timers, const Truce& truce)
      : usual_(usual), timers_(timers), truce_(truce) {}

  // To a probe that bore this stamp.
  void answered(const NodeId& node, std::uint32_t stamp);
  unsigned stretch();  // For Timing::stretched.

 private:
  struct Answer {
    Instant came;
    Duration took;
  };

  const Timing& usual_;
  const Timers& timers_;
  const Truce& truce_;
  std::map<NodeId, Answer> late_;  // Each node's last, if that was late.
};

// One that asks for an answer, which will show the lag.
Probe timed_probe(const LocalMap& map, Instant now, bool hears_you = false);

}  // namespace quorate::cluster
