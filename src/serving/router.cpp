#include "serving/router.h"

#include <algorithm>

#include "base/testing.h"

namespace quorate::serving {

using cluster::Routing;
using replication::Gate;
using resp::Reason;
using Shard = Routing::Shard;

void Router::update(cluster::RoutingUpdate update, Instant now) {
  std::map<ShardId, Instant> electing;
  for (const auto& [place, shard] : update.shards) {
    if (shard.state != Shard::State::kElecting) continue;
    electing[shard.id] = electing_since_.try_emplace(shard.id, now).first->second;
  }
  electing_since_ = std::move(electing);
  end_diversion();
  shown_.apply(std::move(update));
  show();
}

void Router::set_cut_off(std::span<const NodeId> followers) {
  if (std::ranges::equal(followers, out_of_reach_)) return;
  out_of_reach_.assign(followers.begin(), followers.end());
  end_diversion();
  show();
}

void Router::end_diversion() {
  if (diverted_) shown_.shards[*std::exchange(diverted_, std::nullopt)].contact = shown_.self;
}

// Only a redirect moves every kind of client, and some follow it only if the map agrees.
void Router::show() {
  ++revision_;
  const auto own = shown_.nodes[shown_.self].shard;
  if (!cut_off() || !own || shown_.shards[*own].contact != shown_.self) return;
  const std::optional<Routing::NodeIndex> contact = node_beyond_the_cut(shown_.shards[*own]);
  if (!contact) return;
  QUORATE_PROBE("cut_off_primary_redirects");
  shown_.shards[*own].contact = *contact;
  diverted_ = own;
}

// One on this side would only send clients back, and one that has failed may hold them for good.
std::optional<Routing::NodeIndex> Router::node_beyond_the_cut(const Shard& own) const {
  for (const Routing::NodeIndex replica : own.replicas) {
    if (std::ranges::count(out_of_reach_, shown_.nodes[replica].id) != 0) return replica;
  }
  if (!own.replicas.empty()) return std::nullopt;
  for (Routing::NodeIndex index = 0; index < shown_.nodes.size(); ++index) {
    const Routing::Node& node = shown_.nodes[index];
    const bool unheard = shown_.isolated || node.id == shown_.beyond_the_cut;
    if (index != shown_.self && unheard && !node.failed) return index;
  }
  return std::nullopt;
}

Address Router::address_of(const NodeId& node) const {
  const auto found = std::ranges::find(shown_.nodes, node, &Routing::Node::id);
  return found == shown_.nodes.end() ? Address{"?"} : found->address;
}

// A command with no key is for this node's own shard.
const Shard* Router::owner(std::optional<Slot> slot) const {
  if (slot && *slot < kSlotCount) return shown_.owner(*slot);
  const auto own = shown_.nodes[shown_.self].shard;
  return own ? &shown_.shards[*own] : nullptr;
}

bool Router::served_elsewhere(const Shard* shard) const {
  return shard != nullptr && shard->state == Shard::State::kServing && shard->contact != shown_.self;
}

bool Router::has_moved(Slot slot) const { return slot < kSlotCount && served_elsewhere(owner(slot)); }

Instant Router::hold_until(Gate gate, const Need& need, Instant now) {
  if (!holding_ || cut_off() || gate == Gate::kRestoring || gate == Gate::kMigrating ||
      gate == Gate::kStandby || gate == Gate::kUncopied)
    return now;
  if (gate == Gate::kWait) return kNever;
  if (gate != Gate::kNotMine) {
    writes_barred_since_ = std::min(writes_barred_since_, now);
    return writes_barred_since_ + options_.hold_time;
  }
  // A node that starts with an empty folder hears of its cluster within moments.
  if (!shown_.cluster) return options_.has_seeds ? started_at_ + options_.hold_time : now;
  const Shard* const shard = owner(need.slot);
  if (shard == nullptr) return need.slot ? kNever : now;
  if (shard->state == Shard::State::kElecting) return electing_since_.at(shard->id) + options_.hold_time;
  return shard->state == Shard::State::kDown || served_elsewhere(shard) ? now : kNever;
}

Refusal Router::refusal(Gate gate, const Need& need) const { return {reason(gate, need), need.slot}; }

Reason Router::reason(Gate gate, const Need& need) const {
  if (need.slot && has_moved(*need.slot)) return Reason::kMoved;
  if (gate == Gate::kTooFewCopies) return Reason::kNoReplicas;
  if (gate == Gate::kLoneWrite) return Reason::kLoneWrite;
  if (gate == Gate::kDiskFailing) return Reason::kDiskFailing;
  if (gate == Gate::kRestoring) return Reason::kRestoring;
  if (gate == Gate::kMigrating) return Reason::kMigrating;
  if (gate == Gate::kStandby) return need.write ? Reason::kStandbyWrite : Reason::kStandbyRead;
  if (gate == Gate::kUncopied) return need.may_be_stale ? Reason::kUncopied : Reason::kStandbyRead;
  if (gate == Gate::kUnchecked) return Reason::kRoleUnchecked;
  if (gate == Gate::kWait) return Reason::kUnconfirmed;
  if (!shown_.cluster) return Reason::kNoCluster;
  const Shard* const shard = owner(need.slot);
  if (!need.slot && (shard == nullptr || served_elsewhere(shard)))
    return need.write ? Reason::kReadOnly : Reason::kNotPrimary;
  if (shard == nullptr) return Reason::kNoShard;
  return shard->state == Shard::State::kDown ? Reason::kShardDown : Reason::kElecting;
}

resp::Refusal Router::error(const Refusal& refusal) const {
  const Shard* const shard = owner(refusal.slot);
  switch (refusal.reason) {
    case Reason::kMoved: {
      const Address& address = shown_.nodes[shard->contact].address;
      return {Reason::kMoved, {std::to_string(*refusal.slot), address.host, std::to_string(address.port)}};
    }
    case Reason::kBarred:
      return {Reason::kBarred, {shown_.barred}};
    case Reason::kOutOfMemory:
      return reason_for(shortage_).value_or(Reason::kOutOfMemory);
    case Reason::kShardDown:
    case Reason::kElecting:
      // A request behind a refused one gets the same reason, though the shard's state may have changed.
      if (shard == nullptr) return Reason::kNoShard;
      if (shard->state == Shard::State::kDown) return {Reason::kShardDown, {shard->why}};
      return {shown_.too_few_voters ? Reason::kTooFewVoters : Reason::kElecting,
              {std::to_string(shard->id.value)}};
    default:
      return refusal.reason;
  }
}

}  // namespace quorate::serving
