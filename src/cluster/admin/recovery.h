// RECOVER: the one way past what the protocol can prove, for a dead shard or a lost roll.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "cluster/admin/revival_plan.h"
#include "cluster/admin/roll_call.h"
#include "cluster/admin/silent_nodes.h"
#include "cluster/gossip/cluster_clock.h"
#include "cluster/gossip/learner.h"
#include "cluster/runtime/event_log.h"
#include "cluster/runtime/timers.h"
#include "cluster/state/local_map.h"
#include "cluster/timing.h"
#include "cluster/transport/outbox.h"

namespace quorate::cluster {

class Recovery {
 public:
  Recovery(const LocalMap& map, const Timing& timing, Timers& timers, Random& random, Outbox& outbox,
           Learner& learner, EventLog& log, ClusterClock& clock)
      : map_(map),
        timing_(timing),
        timers_(timers),
        random_(random),
        outbox_(outbox),
        learner_(learner),
        log_(log),
        clock_(clock) {}

  void begin_call() { call_.begin(); }
  bool calling() const { return call_.calling(); }
  void on(const Sender& from, const PreVoteReply& reply) { call_.on(from, reply); }
  void on(const Sender& from, const PreVote& call);

  // The JSON answer, once the call is over. It acts if `token` is that of the report, and throws if it is
  // another, or if silent nodes that `scope` does not call gone could be a second side (D1).
  std::string conclude(const RecoveryScope& scope, const std::string& token);
  Json trust_clock(const Json& request);  // The verb TRUSTCLOCK.
  void turn();

 private:
  std::map<ShardId, Record> latest_records() const;
  std::string describe_seats() const;
  std::string describe_lost_roll(bool slots_in_question) const;
  void await_verdicts(ShardId shard) const;
  SilentNodes::Nodes find_sides(const SilentNodes& silent, std::vector<RevivalPlan>& dead) const;
  [[noreturn]] void bar_the_rest();
  void replace_roll(const std::map<ShardId, Record>& records);
  void repeat_orders();

  const LocalMap& map_;
  const Timing& timing_;
  Timers& timers_;
  Random& random_;
  Outbox& outbox_;
  Learner& learner_;
  EventLog& log_;
  ClusterClock& clock_;
  RollCall call_{map_, timing_, timers_, random_, outbox_, RollCall::Scope::kEveryone};
  std::vector<RevivalPlan> revivals_;
  NodeId rival_;  // A node with a lower id that has been asked to recover too.
  Instant rival_until_{};
  ClusterId former_;
  std::vector<NodeId> reborn_;
  Instant orders_until_{};
  Backoff order_timer_;
};

}  // namespace quorate::cluster
