// Asks every node whether it holds this roll, and for the records that this one lacks (R2). A node that holds
// a later roll does not answer, and its header brings that roll here.
#pragma once

#include <set>

#include "cluster/gossip/learner.h"
#include "cluster/runtime/timers.h"
#include "cluster/state/local_map.h"
#include "cluster/timing.h"
#include "cluster/transport/outbox.h"

namespace quorate::cluster {

class WitnessCall {
 public:
  WitnessCall(const LocalMap& map, const Timing& timing, Timers& timers, Random& random, Outbox& outbox,
              Learner& learner)
      : map_(map), timing_(timing), timers_(timers), random_(random), outbox_(outbox), learner_(learner) {}

  void begin();   // Those who have answered for this roll need not do so again.
  void repeat();  // Call it in each turn while witnesses are wanted.
  // The same, but only answers since begin() count. An earlier one does not show that a copy still runs.
  void ask_afresh();
  bool is_fresh() const { return fresh_; }
  void on(const Sender& from, const PreVoteReply& reply);
  const std::set<NodeId>& present() const { return present_; }

 private:
  void forget_answers();

  const LocalMap& map_;
  const Timing& timing_;
  Timers& timers_;
  Random& random_;
  Outbox& outbox_;
  Learner& learner_;
  std::uint64_t roll_ = 0;
  std::uint64_t nonce_ = 0;
  Backoff timer_;
  bool fresh_ = false;
  std::set<NodeId> present_;
};

// The epochs of the map's records that are above its roll's floors.
std::vector<Epoch> epochs_above_floors(const Map& map);

}  // namespace quorate::cluster
