// Which node this one petitions. All nodes take the last usable seat of the roll, so that their requests
// meet. The first seats have the rebalancing and the renewals to do.
#pragma once

#include <map>
#include <string>

#include "cluster/runtime/timers.h"
#include "cluster/state/local_map.h"
#include "cluster/timing.h"

namespace quorate::cluster {

class CoordinatorChoice {
 public:
  CoordinatorChoice(const LocalMap& map, const Timing& timing, const Timers& timers)
      : map_(map), timing_(timing), timers_(timers) {}

  const NodeEntry* choose() const;  // Null if no seat is usable.
  bool is_sound(const NodeEntry& entry) const { return usable(entry) && nearness_to_a_loss(entry) == 0; }

  void keep_away_from(const NodeEntry& lost);  // Its host, rack and zone may be lost with it.
  void pass_over(const NodeId& silent) { silent_[silent] = timers_.now() + timing_.petition_lasts; }
  void refused(const Address& address);

 private:
  template <typename Key>
  bool holds(const std::map<Key, Instant>& shunned, const Key& key) const {
    const auto found = shunned.find(key);
    return found != shunned.end() && !timers_.reached(found->second);
  }
  bool usable(const NodeEntry& entry) const;
  int nearness_to_a_loss(const NodeEntry& entry) const;

  const LocalMap& map_;
  const Timing& timing_;
  const Timers& timers_;
  std::map<std::string, Instant> zones_;  // Until when each is shunned, as in the next three.
  std::map<std::string, Instant> racks_;
  std::map<std::string, Instant> hosts_;
  std::map<NodeId, Instant> silent_;
};

}  // namespace quorate::cluster
