// Plans which node holds which shard: spares and borrowed replicas for shards that are short, and moves that
// put copies on distinct zones, racks and hosts.
#pragma once

#include <set>
#include <vector>

#include "cluster/healing/census.h"

namespace quorate::cluster {

class CopyPlanner {
 public:
  CopyPlanner(const Map& map, Census& census, std::vector<Directive>& directives)
      : map_(map), census_(census), directives_(directives) {}

  // `overdue` are the shards that have waited long enough for their own nodes to return.
  void restore(const std::set<ShardId>& overdue);
  void untangle();  // For a calm cluster: a step towards distinct zones, racks and hosts.
  void form(ShardId shard);

 private:
  struct Offer {
    const NodeEntry* node = nullptr;
    Group* from = nullptr;
  };

  void assign(Offer offer, std::optional<ShardId> shard, bool create = false);
  Offer best_spare(const Group& group, const Group& stalled = {}, std::optional<std::string_view> zone = {});
  Offer best_loan(const Group& group, bool for_new_shard, const Group& stalled = {});
  bool is_short(const Census::Shard& shard) const;
  int need_for(const NodeEntry& node, const Census::Shard& shard) const;
  const NodeEntry* surplus_of(const Census::Shard& shard, const Group& among) const;
  void recall_departing(ShardId id, Census::Shard& shard);
  void shed_stalled(Census::Shard& shard);
  void shed_surplus(Census::Shard& shard);
  const NodeEntry* misplaced(const Census::Shard& shard) const;
  bool replace_by_spare(ShardId shard, const NodeEntry* node);
  bool swap_away(Census::Shard& shard, const NodeEntry* node);

  const Map& map_;
  Census& census_;
  std::vector<Directive>& directives_;
  std::set<NodeId> moved_;
};

}  // namespace quorate::cluster
