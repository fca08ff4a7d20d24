// Which primaries an operator has asked for, and so must stay. From protocol level 3 their records say so.
// Below it, a planned hand-over that this node did not ask for counts as an operator's, for some minutes.
// Every node watches for those, since the hand-overs themselves may make it the rebalancer.
#pragma once

#include <map>

#include "cluster/runtime/timers.h"
#include "cluster/state/local_map.h"
#include "cluster/timing.h"

namespace quorate::cluster {

class Appointments {
 public:
  Appointments(const LocalMap& map, const Timing& timing, const Timers& timers)
      : map_(map), timing_(timing), timers_(timers) {}

  void watch();                                                    // Call when the map has changed.
  void directed(ShardId shard) { leads_[shard].directed = true; }  // This node has asked for a hand-over.
  Instant stays_until(const Record& record) const;

 private:
  struct Lead {
    Tenure tenure;
    Member primary;
    bool directed = false;
    Instant stays_until{};
  };

  const LocalMap& map_;
  const Timing& timing_;
  const Timers& timers_;
  std::map<ShardId, Lead> leads_;
};

}  // namespace quorate::cluster
