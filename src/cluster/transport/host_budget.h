// A host's budget for control traffic, of which each of its nodes has an equal share. Every datagram counts
// against it. Ballots, probes and answers never wait for it, so what can wait gets only what they leave.
#pragma once

#include "cluster/runtime/timers.h"
#include "cluster/state/local_map.h"

namespace quorate::cluster {

class HostBudget {
 public:
  static constexpr std::size_t kDatagramsPerSecond = 3000;  // With their wake-ups, about a fifth of a core.
  static constexpr std::size_t kMostSharers = 30;  // So a share is well above a node's routine traffic.
  static constexpr Duration kSavedUp = 3s;         // A node may spend this much of its share at once.
  static constexpr Duration kLongestDebt = 250ms;
  // From here on the network is taken to be full, and the budget is divided by the square of the stretch.
  static constexpr unsigned kCrowdedStretch = 4;

  HostBudget(const LocalMap& map, Timers& timers) : map_(map), timers_(timers) {}

  void set_stretch(unsigned stretch) { stretch_ = stretch; }  // See Lag.
  void spend(std::size_t datagrams);
  // Whether something that can wait may go now. If not, the agent is woken when it may.
  bool has_room() { return timers_.reached_or_wake(spent_until_); }
  // Answers are very late, and this node has spent its share. So it leaves out all that no ballot needs.
  bool is_rationed() const { return stretch_ >= kCrowdedStretch && !timers_.reached(spent_until_); }

 private:
  const LocalMap& map_;
  Timers& timers_;
  Instant spent_until_{};  // The share of all the time before then is gone.
  unsigned stretch_ = 1;
  std::size_t nodes_counted_ = 0;
  Duration each_{};  // The time that earns one datagram.
};

}  // namespace quorate::cluster
