// Plans the cluster's healing, on one node at a time. It has no authority and no memory that matters: it
// reads the map and repeats suggestions, which their addressees check and carry out by ballots. So two
// rebalancers, or none for a moment, can only waste a little work.
#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "cluster/gossip/learner.h"
#include "cluster/healing/census.h"
#include "cluster/runtime/timers.h"
#include "cluster/state/local_map.h"
#include "cluster/timing.h"
#include "cluster/transport/outbox.h"

namespace quorate::cluster {

class Rebalancer {
 public:
  Rebalancer(const LocalMap& map, const Timing& timing, Timers& timers, Outbox& outbox,
             const Learner& learner, unsigned rebuilds_per_host)
      : map_(map),
        timing_(timing),
        timers_(timers),
        outbox_(outbox),
        learner_(learner),
        rebuilds_per_host_(rebuilds_per_host) {}

  void turn();

 private:
  void plan();
  void send(const std::vector<Directive>& directives);
  std::set<ShardId> overdue_shards(const Census& census);
  void note_sick_hosts(Census& census);
  void note_unsteady_nodes(Census& census);
  void grant_rebuilds(std::vector<Directive>& directives) const;

  const LocalMap& map_;
  const Timing& timing_;
  Timers& timers_;
  Outbox& outbox_;
  const Learner& learner_;
  const unsigned rebuilds_per_host_;
  PacedRevision revision_;
  Instant plan_at_ = kNever;
  Instant ask_starved_at_{};
  Instant next_spread_{};
  std::map<ShardId, Instant> short_since_;
  std::map<std::string, Instant> sick_until_;  // By host.
  std::map<NodeId, Instant> directed_since_;
  Random detours_{map_.run.value};
};

}  // namespace quorate::cluster
