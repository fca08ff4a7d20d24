// CREATE, FORGET and RESHARD: the verbs that change the fleet. Each is answered at once, and throws
// Refused for a bad request. The nodes and the rebalancer then carry it out.
#pragma once

#include "cluster/admin/json.h"
#include "cluster/gossip/learner.h"
#include "cluster/healing/forgetting.h"
#include "cluster/runtime/event_log.h"
#include "cluster/state/local_map.h"
#include "cluster/transport/outbox.h"

namespace quorate::cluster {

class FleetVerbs {
 public:
  FleetVerbs(const LocalMap& map, Random& random, Outbox& outbox, Learner& learner, EventLog& log,
             Forgetter& forgetter)
      : map_(map), random_(random), outbox_(outbox), learner_(learner), log_(log), forgetter_(forgetter) {}

  Json create(const Json& request);
  Json forget(const Json& request);
  Json reshard(const Json& request);

 private:
  const LocalMap& map_;
  Random& random_;
  Outbox& outbox_;
  Learner& learner_;
  EventLog& log_;
  Forgetter& forgetter_;
};

}  // namespace quorate::cluster
