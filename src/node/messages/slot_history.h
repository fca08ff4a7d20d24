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
    std::map<ShardId, Holding> latest;
    for (const cluster::Routing::Shard* updated : routing.updated_shards()) {
      const cluster::Routing::Shard& shard = *updated;
      Holding& now =
          latest[shard.id] = {routing.nodes[shard.primary].id, shard.tenure, shard.epoch, shard.slots,
                              shard.state == cluster::Routing::Shard::State::kServing};
      const Holding was = std::exchange(holdings_[shard.id], {});
      const SlotSet kept = was.tenure == now.tenure ? was.slots & now.slots : SlotSet();
      const auto is_former = [&](auto replica) { return routing.nodes[replica].id == was.primary; };
      const bool orderly =
          was.tenure == now.tenure || (was.serving && std::ranges::any_of(shard.replicas, is_former));
      note({was.slots - kept, was.tenure, was.epoch, orderly ? Change::kHandedOver : Change::kTaken});
      if (shard.primary == routing.self) note({now.slots - kept, now.tenure, now.epoch, Change::kGained});
    }
    if (!routing.updated) {
      for (const auto& [id, gone] : std::exchange(holdings_, {}))
        note({gone.slots, gone.tenure, gone.epoch, Change::kHandedOver});
    }
    for (auto& [id, holding] : latest) holdings_[id] = std::move(holding);
    self_ = routing.nodes[routing.self].id;
  }

  // Whether this node has the slot straight from the primary that had it in that epoch.
  bool follows(Slot slot, Epoch epoch) const {
    unsigned others = 0;
    bool gained = false;
    const auto count = [&](Tenure tenure) { others += tenure.value > epoch.value ? 2 : 1; };
    for (const Change& change : changes_) {
      if (!change.slots.contains(slot)) continue;
      if (change.kind == Change::kGained) gained = change.epoch > epoch;
      if (change.kind != Change::kGained && change.epoch >= epoch) count(change.tenure);
    }
    bool own = false;  // The map may lag behind a take-over or a move.
    for (const auto& [id, held] : holdings_) {
      if (held.slots.contains(slot)) held.primary == self_ ? void(own = true) : count(held.tenure);
    }
    return (gained || !own) && others <= 1;
  }

  // Whether the slot's last primary gave it up without having failed.
  bool was_handed_over(Slot slot) const {
    const auto last = std::find_if(changes_.rbegin(), changes_.rend(), [&](const Change& change) {
      return change.kind != Change::kGained && change.slots.contains(slot);
    });
    const auto is_own = [&](const auto& held) {
      return held.second.primary == self_ && held.second.slots.contains(slot);
    };
    return last != changes_.rend() && last->kind == Change::kHandedOver &&
           std::ranges::any_of(holdings_, is_own);
  }

 private:
  static constexpr std::size_t kMaxChanges = 4096;

  struct Holding {
    NodeId primary;
    Tenure tenure;
    Epoch epoch;
    SlotSet slots;
    bool serving = false;
  };
  struct Change {
    SlotSet slots;
    Tenure tenure;
    Epoch epoch;  // The last in which some primary had them, or the first in which this node did.
    enum Kind : std::uint8_t { kGained, kHandedOver, kTaken } kind;
  };

  void note(Change change) {
    if (!change.slots.empty()) changes_.push_back(std::move(change));
    if (changes_.size() > kMaxChanges) changes_.pop_front();
  }

  ClusterId cluster_;
  NodeId self_;
  std::map<ShardId, Holding> holdings_;
  std::deque<Change> changes_;
};

}  // namespace quorate::node
