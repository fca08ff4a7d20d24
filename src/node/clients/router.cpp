#include "node/clients/router.h"

#include <fmt/core.h>

#include <algorithm>

namespace quorate::node {

using replication::Gate;
using Shard = cluster::Routing::Shard;

void Router::update(std::shared_ptr<const cluster::Routing> routing, Instant now) {
  routing_ = std::move(routing);
  std::map<ShardId, Instant> electing;
  for (const Shard& shard : routing_->shards) {
    if (shard.state != Shard::State::kElecting) continue;
    electing[shard.id] = electing_since_.try_emplace(shard.id, now).first->second;
  }
  electing_since_ = std::move(electing);
}

Address Router::address_of(const NodeId& node) const {
  const auto found = std::ranges::find(routing_->nodes, node, &cluster::Routing::Node::id);
  return found == routing_->nodes.end() ? Address{"?"} : found->address;
}

// A command with no key is for this node's own shard.
const Shard* Router::owner(const commands::Need& need) const {
  if (need.slot && *need.slot < kSlotCount) return routing_->owner(*need.slot);
  const auto own = routing_->nodes[routing_->self].shard;
  return own ? &routing_->shards[*own] : nullptr;
}

bool Router::served_elsewhere(const Shard* shard) const {
  return shard != nullptr && shard->state == Shard::State::kServing && shard->contact != routing_->self;
}

Instant Router::hold_until(Gate gate, const commands::Need& need, Instant now) {
  if (gate == Gate::kWait) return kNever;
  if (gate != Gate::kNotMine) {
    writes_barred_since_ = std::min(writes_barred_since_, now);
    return writes_barred_since_ + settings_.hold_time;
  }
  // A node that starts with an empty folder hears of its cluster within moments.
  if (!routing_->cluster) return settings_.join.empty() ? now : started_at_ + settings_.hold_time;
  const Shard* const shard = owner(need);
  if (shard == nullptr) return need.slot ? kNever : now;
  if (shard->state == Shard::State::kElecting) return electing_since_.at(shard->id) + settings_.hold_time;
  return shard->state == Shard::State::kDown || served_elsewhere(shard) ? now : kNever;
}

std::string Router::redirect(Slot slot) const {
  const Shard* const shard = slot < kSlotCount ? routing_->owner(slot) : nullptr;
  if (!served_elsewhere(shard)) return {};
  // Clients split at the last colon, and expect no brackets around an IPv6 address.
  const Address& address = routing_->nodes[shard->contact].address;
  return fmt::format("MOVED {} {}:{}", slot, address.host, address.port);
}

std::string Router::refusal(Gate gate, const commands::Need& need) const {
  if (std::string moved = need.slot ? redirect(*need.slot) : ""; !moved.empty()) return moved;
  if (gate == Gate::kTooFewCopies) return "NOREPLICAS Not enough good replicas to write.";
  if (gate == Gate::kDiskFailing) return "TRYAGAIN This node cannot write its log, so it refuses writes";
  if (gate == Gate::kWait) return "TRYAGAIN This node cannot confirm that it still leads the shard";
  if (!routing_->cluster) return "CLUSTERDOWN This node is in no cluster yet; see quorate create";
  const Shard* const shard = owner(need);
  if (!need.slot && (shard == nullptr || served_elsewhere(shard))) {
    return need.access == commands::Access::kWrite ? "READONLY You can't write against a read only replica."
                                                   : "TRYAGAIN This node is not a primary";
  }
  if (shard == nullptr) return "TRYAGAIN No shard serves this slot at present";
  if (shard->state == Shard::State::kDown) return "TRYAGAIN " + shard->why;
  return fmt::format("TRYAGAIN Shard {} is changing its primary", shard->id.value);
}

}  // namespace quorate::node
