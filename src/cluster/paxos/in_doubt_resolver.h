// Settles the records that a roll began with in doubt, by ballots that change nothing. A shard's own nodes
// usually do so first, but it may have none left, or none that knows of it. Only the rebalancer's is active.
#pragma once

#include "cluster/gossip/learner.h"
#include "cluster/paxos/proposer.h"
#include "cluster/runtime/timers.h"
#include "cluster/state/local_map.h"
#include "cluster/timing.h"
#include "cluster/transport/outbox.h"

namespace quorate::cluster {

class InDoubtResolver {
 public:
  InDoubtResolver(const LocalMap& map, const Timing& timing, Timers& timers, Outbox& outbox, Learner& learner,
                  Proposer& proposer)
      : map_(map),
        timing_(timing),
        timers_(timers),
        outbox_(outbox),
        learner_(learner),
        proposer_(proposer) {}

  void turn();

 private:
  void begin_next();

  const LocalMap& map_;
  const Timing& timing_;
  Timers& timers_;
  Outbox& outbox_;
  Learner& learner_;
  Proposer& proposer_;  // Not the one for this node's own shard.
  std::uint64_t roll_ = 0;
  Instant begin_at_ = kNever;
};

}  // namespace quorate::cluster
