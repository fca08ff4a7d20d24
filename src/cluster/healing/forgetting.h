// Takes nodes that are gone for good out of the cluster.
#pragma once

#include <string_view>

#include "cluster/gossip/learner.h"
#include "cluster/runtime/event_log.h"
#include "cluster/runtime/timers.h"
#include "cluster/state/local_map.h"
#include "cluster/timing.h"
#include "cluster/transport/outbox.h"

namespace quorate::cluster {

// Replaces a node's entry with a tombstone, and tells every node.
class Forgetter {
 public:
  Forgetter(const Map& map, Outbox& outbox, Learner& learner, EventLog& log)
      : map_(map), outbox_(outbox), learner_(learner), log_(log) {}

  void forget(const NodeEntry& node, std::string_view why);  // `why` continues the line "forgot NODE".

 private:
  const Map& map_;
  Outbox& outbox_;
  Learner& learner_;
  EventLog& log_;
};

// Forgets the failed nodes whose address this one has. Only the owner knows that at first hand: to any other
// node, with old news of the two, either may look like the live one. While a record still names such a node,
// this one shows itself to the other copies, which may be waiting to hear what became of it (S14).
class AddressReclaimer {
 public:
  AddressReclaimer(const LocalMap& map, const Timing& timing, Timers& timers, Outbox& outbox,
                   Forgetter& forgetter)
      : map_(map), timing_(timing), timers_(timers), outbox_(outbox), forgetter_(forgetter) {}

  void turn();

 private:
  const LocalMap& map_;
  const Timing& timing_;
  Timers& timers_;
  Outbox& outbox_;
  Forgetter& forgetter_;
  std::uint64_t revision_ = 0;
  Instant look_at_ = kNever;
};

}  // namespace quorate::cluster
