// Which primaries each slot has had, as far as this node has seen.
#pragma once

#include <algorithm>
#include <deque>
#include <map>

#include "cluster/routing.h"

namespace quorate::node {

class SlotHistory {
 public:
  void update(const cluster::Routing& routing) {
    if (std::exchange(cluster_, routing.cluster) != routing.cluster) changes_.clear();
    std::map<NodeId, Holding> latest;
    for (const cluster::Routing::Shard& shard : routing.shards)
      latest[routing.nodes[shard.primary].id] = {shard.slots, shard.epoch};
    for (const auto& [node, held] : holdings_) note(held.slots - latest[node].slots, held.epoch, false);
    const NodeId& self = routing.nodes[routing.self].id;
    note(latest[self].slots - own_, latest[self].epoch, true);
    own_ = latest[self].slots;
    std::erase_if(latest, [](const auto& each) { return each.second.slots.empty(); });
    holdings_ = std::move(latest);
  }

  // Whether this node has the slot straight from another, which had it in that epoch.
  bool follows(Slot slot, Epoch epoch) const {
    unsigned others = own_.contains(slot) ? 0 : 1;  // The map may lag behind a take-over.
    bool gained = !own_.contains(slot);
    for (const Change& change : changes_) {
      if (!change.slots.contains(slot)) continue;
      if (change.own_gain) gained = !own_.contains(slot) || change.epoch > epoch;
      others += !change.own_gain && change.epoch >= epoch ? 1 : 0;
    }
    return gained && others <= 1;
  }

 private:
  static constexpr std::size_t kMaxChanges = 4096;

  struct Holding {
    SlotSet slots;
    Epoch epoch;
  };
  struct Change {
    SlotSet slots;
    Epoch epoch;  // The last in which some primary had them, or the first in which this node did.
    bool own_gain;
  };

  void note(SlotSet slots, Epoch epoch, bool own_gain) {
    if (!slots.empty()) changes_.push_back({std::move(slots), epoch, own_gain});
    if (changes_.size() > kMaxChanges) changes_.pop_front();
  }

  ClusterId cluster_;
  std::map<NodeId, Holding> holdings_;
  SlotSet own_;
  std::deque<Change> changes_;
};

}  // namespace quorate::node
