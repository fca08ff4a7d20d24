// One request to the voters, repeated until its owner has the answers that it needs.
#pragma once

#include <vector>

#include "cluster/runtime/timers.h"
#include "cluster/timing.h"
#include "cluster/transport/outbox.h"

namespace quorate::cluster {

class Canvass {
 public:
  Canvass(const LocalMap& map, const Timing& timing, Timers& timers, Outbox& outbox)
      : map_(map), timing_(timing), timers_(timers), outbox_(outbox) {}

  void start(Duration first_repeat, Duration longest_repeat);
  void stop();
  void answered(std::size_t so_far);

  // In each turn: if fire(), then ask() those who have yet to answer; and in any case follow_up().
  bool fire() { return timer_.fire(timers_); }
  void ask(std::vector<NodeId> voters, Message request);
  void follow_up();

  bool unfired() const { return timer_.unfired(); }
  bool repeated() const { return timer_.repeated(); }

 private:
  const LocalMap& map_;
  const Timing& timing_;
  Timers& timers_;
  Outbox& outbox_;
  Backoff timer_;
  Message request_;
  std::vector<NodeId> spared_;  // Left out of the first try.
  Instant follow_up_at_ = kNever;
};

}  // namespace quorate::cluster
