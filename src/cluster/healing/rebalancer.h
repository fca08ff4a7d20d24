// Plans the cluster's healing, on one node at a time. It has no authority and no memory that matters: it
// reads the map and repeats suggestions, which their addressees check and carry out by ballots. So two
// stewards, or none for a moment, can only waste a little work.
#pragma once

#include <map>
#include <set>
#include <vector>

#include "cluster/context.h"
#include "cluster/healing/census.h"

namespace quorate::cluster {

class Rebalancer {
 public:
  explicit Rebalancer(Context& context) : context_(context) {}

  void turn();

 private:
  void plan();
  std::set<ShardId> overdue_shards(const Census& census);
  void grant_rebuilds(std::vector<Directive>& directives) const;

  Context& context_;
  PacedRevision revision_;
  Instant plan_at_ = kNever;
  Instant next_spread_{};
  std::map<ShardId, Instant> short_since_;
};

}  // namespace quorate::cluster
