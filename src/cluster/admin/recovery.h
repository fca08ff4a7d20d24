// RECOVER: the one way past what the protocol can prove, for a dead shard or a lost roll.
#pragma once

#include <string>
#include <vector>

#include "cluster/admin/roll_call.h"
#include "cluster/context.h"

namespace quorate::cluster {

class Recovery {
 public:
  explicit Recovery(Context& context) : call(context, RollCall::Scope::kEveryone), context_(context) {}

  RollCall call;

  // The JSON answer, once the call is over. It acts if `token` is that of the report, and throws if it is
  // another.
  std::string conclude(const std::string& token);
  void turn();

 private:
  struct Revival {
    const Record* record;
    Tenure tenure;
    const NodeEntry* choice;
  };

  std::vector<Revival> dead_shards() const;
  std::vector<const NodeEntry*> survivors_of(const Record& record) const;
  void replace_roll();
  void repeat_orders();

  Context& context_;
  std::vector<Revival> revivals_;
  ClusterId former_;
  std::vector<NodeId> reborn_;
  Instant orders_until_{};
  Backoff order_timer_;
};

}  // namespace quorate::cluster
