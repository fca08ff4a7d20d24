// One request to the voters, repeated until its owner has the answers that it needs. The first try may be
// handed to a coordinator. If that comes to nothing, the owner asks each voter itself.
#pragma once

#include <vector>

#include "cluster/transport/petitioner.h"

namespace quorate::cluster {

class Canvass {
 public:
  Canvass(const LocalMap& map, const Timing& timing, Timers& timers, Outbox& outbox)
      : timers_(timers), outbox_(outbox), petitioner_(map, timing, timers, outbox) {}

  void start(Duration first_repeat, Duration longest_repeat);
  void stop();
  // No try falls due while the coordinator is at work.
  void hand_over(Petition::Request request, bool urgent) { petitioner_.open(std::move(request), urgent); }
  bool on(const Ruling& ruling) { return petitioner_.on(ruling); }  // Returns whether it is on this request.

  // In each turn: if fire(), then ask() those who have yet to answer.
  bool fire();
  void ask(const std::vector<NodeId>& voters, const Message& request) {
    outbox_.ask(voters, request, timer_);
  }

  bool unfired() const { return timer_.unfired(); }
  bool repeated() const { return timer_.repeated(); }

 private:
  Timers& timers_;
  Outbox& outbox_;
  Petitioner petitioner_;
  Backoff timer_;
};

}  // namespace quorate::cluster
