// RECOVER: the one way past what the protocol can prove, for a dead shard or a lost roll.
#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "cluster/context.h"

namespace quorate::cluster {

class Recovery {
 public:
  explicit Recovery(Context& context) : context_(context) {}

  // With the roll lost no node can be declared FAIL, so the map does not say who is alive. This asks them
  // all.
  void call_roll();
  void on(const Sender& from, const Present& present);
  bool calling() const { return call_until_ != kNever; }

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
  std::uint64_t nonce_ = 0;
  std::uint64_t roll_ = 0;
  Instant call_until_ = kNever;
  Backoff call_timer_;
  Tally tally_;
  std::set<NodeId> present_;
  std::map<ShardId, Record> accepted_;

  std::vector<Revival> revivals_;
  ClusterId former_;
  std::vector<NodeId> reborn_;
  Instant orders_until_{};
  Backoff order_timer_;
};

}  // namespace quorate::cluster
