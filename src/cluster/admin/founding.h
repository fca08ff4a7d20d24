// Sees a new cluster's first map onto other nodes' disks. Until then the loss of one folder would undo
// CREATE, with nothing to show that it had ever been sent.
#pragma once

#include <vector>

#include "cluster/paxos/acceptor_store.h"

namespace quorate::cluster {

class Founding {
 public:
  Founding(const LocalMap& map, const Timing& timing, Timers& timers, Outbox& outbox,
           const AcceptorStore& store)
      : map_(map), timing_(timing), timers_(timers), outbox_(outbox), store_(store) {}

  void begin();  // This node has just made the map.
  void on(const Sender& from, const MapSaved& saved);
  // Returns whether the wait is over: they have all saved it, or have had their time.
  bool turn();
  const std::vector<NodeId>& awaited() const { return awaited_; }

 private:
  const LocalMap& map_;
  const Timing& timing_;
  Timers& timers_;
  Outbox& outbox_;
  const AcceptorStore& store_;
  std::vector<NodeId> awaited_;
  Instant until_{};
  Backoff timer_;
};

}  // namespace quorate::cluster
