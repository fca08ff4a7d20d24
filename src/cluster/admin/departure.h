// A drain or a planned stop: hand over, and leave the in-sync set and the roll. A stop then saves the map.
#pragma once

#include <optional>

#include "cluster/gossip/gossip.h"
#include "cluster/paxos/acceptor_store.h"
#include "cluster/runtime/event_log.h"
#include "cluster/runtime/timers.h"
#include "cluster/state/local_map.h"
#include "cluster/timing.h"

namespace quorate::cluster {

class Departure {
 public:
  Departure(const LocalMap& map, const Timing& timing, Timers& timers, EventLog& log, AcceptorStore& store,
            const Gossip& gossip)
      : map_(map), timing_(timing), timers_(timers), log_(log), store_(store), gossip_(gossip) {}

  void on(const Sender& from, const Drain& drain);
  void begin();
  // Once the node may stop: whether it handed over all that it could have.
  std::optional<bool> turn();

  bool leaving() const { return began_ != kNever; }
  bool draining() const { return draining_; }

 private:
  std::optional<bool> progress();
  bool whole_shard_leaving() const;
  bool relief_coming(const Record& record) const;

  const LocalMap& map_;
  const Timing& timing_;
  Timers& timers_;
  EventLog& log_;
  AcceptorStore& store_;
  const Gossip& gossip_;
  bool draining_ = false;
  Instant began_ = kNever;
  Instant ended_ = kNever;
  std::optional<bool> clean_;
};

}  // namespace quorate::cluster
