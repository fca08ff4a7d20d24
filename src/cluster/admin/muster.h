// Asks chosen nodes to answer at the address that this node announces, each with the records that this node
// lacks. An answer shows that its sender can reach this node, and brings the map up to what its sender knew.
#pragma once

#include <map>
#include <vector>

#include "cluster/gossip/learner.h"
#include "cluster/runtime/timers.h"
#include "cluster/state/local_map.h"
#include "cluster/timing.h"
#include "cluster/transport/outbox.h"

namespace quorate::cluster {

class Muster {
 public:
  // No earlier question of this node, in any run, may have had the same `nonce`.
  Muster(const LocalMap& map, const Timing& timing, Timers& timers, Outbox& outbox, Learner& learner,
         std::uint64_t nonce)
      : map_(map), timing_(timing), timers_(timers), outbox_(outbox), learner_(learner), nonce_(nonce) {}

  // Replaces the list of nodes to ask. The answers so far still count.
  void call(std::vector<NodeId> nodes);
  void on(const Sender& from, const PreVoteReply& answer);
  void turn();

  bool answered(const NodeId& node) const { return answers_.contains(node); }
  // The node has answered, and its entry in the map is as new as it was then. This node vouches for itself.
  bool vouched_for(const NodeId& node) const;
  // The called nodes that are not vouched for.
  std::vector<NodeId> awaited() const;

 private:
  const LocalMap& map_;
  const Timing& timing_;
  Timers& timers_;
  Outbox& outbox_;
  Learner& learner_;
  const std::uint64_t nonce_;
  std::vector<NodeId> called_;  // In order.
  std::map<NodeId, Header> answers_;
  Backoff timer_;
};

}  // namespace quorate::cluster
