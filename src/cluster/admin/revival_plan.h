// Which node is to revive each dead shard, and what that would lose.
#pragma once

#include <set>
#include <string>
#include <vector>

#include "cluster/admin/json.h"
#include "cluster/admin/roll_call.h"

namespace quorate::cluster {

// The dead shards that a RECOVER is about. By default, all but those that would come back empty although a
// copy of theirs is only out of reach.
struct RecoveryScope {
  static RecoveryScope parse(const Json& request);

  bool all = false;
  std::set<ShardId> named;
  std::vector<std::string>
      gone;  // Hosts, addresses and ids of nodes that the operator calls destroyed or wiped.
};

struct RevivalPlan {
  const Record* record;
  Tenure tenure;
  const NodeEntry* choice = nullptr;
  std::string left_alone;     // Why, and what to do about it.
  std::vector<CopyId> ended;  // For Revive,
  std::optional<Member> lay;  // as is this.
};

class RevivalPlanner {
 public:
  RevivalPlanner(const Map& map, const Holdings& holdings) : map_(map), holdings_(holdings) {}

  std::vector<RevivalPlan> plan(const RecoveryScope& scope) const;
  Json describe(const RevivalPlan& plan) const;
  std::string risk_of(const RevivalPlan& plan) const;

 private:
  using Nodes = std::vector<const NodeEntry*>;

  const replication::Holding& holding_of(const NodeEntry* node) const { return holdings_.at(node->id); }
  bool can_lead(const NodeEntry* node) const;
  bool is_free(const NodeEntry* node) const;
  bool out_of_reach(const NodeEntry* node) const;
  Nodes survivors_of(const Record& record) const;
  Nodes out_of_reach_of(const Record& record) const;
  std::optional<ShardId> awaited_by(const Record& record) const;
  std::string why_leave_alone(const Record& record, const RecoveryScope& scope) const;
  Nodes loggers_ahead_of(const Record& record, const NodeEntry* survivor) const;
  void choose_empty_nodes(std::vector<RevivalPlan>& plans) const;
  std::string risk_to_outsider(const Record& record, const NodeEntry* survivor) const;
  std::string risk_beside_a_tail(const RevivalPlan& plan) const;
  std::string risk_to_loggers(const Record& record, const NodeEntry* choice,
                              const NodeEntry* laid = nullptr) const;
  std::string risk_of_moves(const Record& record, const NodeEntry* survivor) const;

  const Map& map_;
  const Holdings& holdings_;
};

}  // namespace quorate::cluster
