#include "cluster/healing/rebalancer.h"

#include <functional>

#include "cluster/gossip/gossip.h"
#include "cluster/healing/copies.h"
#include "cluster/healing/primaries.h"
#include "cluster/healing/resharding.h"
#include "cluster/state/sidelining.h"

namespace quorate::cluster {
namespace {

// A node that has just joined may not. Its shards would then seem short of copies.
bool knows_every_copy(const Map& map) {
  return std::ranges::all_of(map.active_records(), [&](const Record& record) {
    return std::ranges::all_of(record.in_sync, [&](const Member& member) { return map.node(member.node); });
  });
}

bool dismisses(const Directive& directive, const NodeEntry& node) {
  const auto* assign = std::get_if<Assign>(&directive.message);
  return directive.to == node.id && assign != nullptr && !assign->shard;
}

}  // namespace

std::set<ShardId> Rebalancer::overdue_shards(const Census& census) {
  std::map<ShardId, Instant> short_since;
  std::set<ShardId> overdue;
  std::set<ShardId> awaiting;  // A node that may soon be back.
  std::set<ShardId> stopped;   // One that has said goodbye.
  std::set<ShardId> drained;
  for (const NodeEntry& node : map_.nodes()) {
    if (!node.shard) continue;
    if (!node.alive() || node.leaving || node.disk_failing) {
      awaiting.insert(*node.shard);
      if (node.leaving) stopped.insert(*node.shard);
    } else if (node.draining) {
      drained.insert(*node.shard);
    }
  }
  for (const auto& [id, shard] : census.shards) {
    if (!shard.led || shard.holders.size() >= map_.copies()) continue;
    if (shard.awaited_zone &&
        std::ranges::none_of(census.spares, std::bind_front(&Census::Shard::may_take, &shard)))
      continue;
    const auto known = short_since_.find(id);
    const auto megabytes = static_cast<int>(std::min<std::uint64_t>(shard.bytes / 1'000'000, 1'000'000));
    const Duration for_size = timing_.replace_after_per_gigabyte * megabytes / 1000;
    const Instant due = (short_since[id] = known == short_since_.end() ? timers_.now() : known->second) +
                        timing_.replace_after + for_size * (stopped.contains(id) ? 2 : 1);
    if (due <= timers_.now() || !awaiting.contains(id) || drained.contains(id) || !shard.stalled.empty() ||
        shard.record->has_no_slots()) {
      overdue.insert(id);
    } else {
      plan_at_ = std::min(plan_at_, due);
    }
  }
  short_since_ = std::move(short_since);
  return overdue;
}

// A node that was slow as a primary may keep pace as a replica, which sends far less. So that is remembered.
void Rebalancer::note_sick_hosts(Census& census) {
  for (const NodeEntry& node : map_.nodes()) {
    const Sidelined* slow = sidelined(map_, node);
    if (slow == nullptr) continue;
    const Duration lasts = slow->led ? timing_.shun_for : timing_.rebalance_after;
    sick_until_[node.host] = std::max(sick_until_[node.host], timers_.now() + lasts);
  }
  std::erase_if(sick_until_, [&](const auto& host) { return timers_.reached(host.second); });
  for (const auto& [host, until] : sick_until_) {
    census.sick_hosts.insert(host);
    plan_at_ = std::min(plan_at_, until);
  }
}

// A node that keeps failing holds up no rebalancing, and so it must be given no part in any. Nor is a starved
// one, which is asked now and then whether it has recovered.
void Rebalancer::note_unsteady_nodes(Census& census) {
  const bool ask = timers_.reached(ask_starved_at_);
  if (ask) ask_starved_at_ = timers_.now() + timing_.rebalance_after;
  for (const NodeEntry& node : map_.nodes()) {
    const bool starved = node.alive() && map_.is_starved(node);
    if (starved && ask && node.id != map_.id) outbox_.send(node.id, make_probe(map_, false, false));
    const Instant steady_from = starved ? ask_starved_at_ : learner_.steady_from(node.id);
    if (timers_.reached(steady_from)) continue;
    plan_at_ = std::min(plan_at_, steady_from);
    census.unsteady.insert(node.id);
    std::erase(census.spares, &node);
  }
}

void Rebalancer::grant_rebuilds(std::vector<Directive>& directives) const {
  std::map<std::string_view, unsigned> on_host;
  Group waiting;
  for (const NodeEntry& node : map_.nodes()) {
    const Record* record = node.alive() && node.shard ? map_.record(*node.shard) : nullptr;
    if (!record || record->retired() || map_.gone(record->primary())) continue;
    if (node.activity == NodeEntry::Activity::kRebuilding && !node.stalled) ++on_host[node.host];
    if (node.activity == NodeEntry::Activity::kWaiting) waiting.push_back(&node);
  }
  for (const NodeEntry* node : waiting) {
    if (std::ranges::any_of(directives, [&](const Directive& given) { return dismisses(given, *node); }))
      continue;
    if (on_host[node->host]++ < rebuilds_per_host_) directives.push_back({node->id, MayRebuild{}});
  }
}

// An addressee that has not obeyed may be out of this node's reach, so a repeat also goes by way of another.
void Rebalancer::send(const std::vector<Directive>& directives) {
  std::map<NodeId, Instant> directed_since;
  for (const Directive& directive : directives) {
    outbox_.send(directive.to, directive.message);
    const auto known = directed_since_.find(directive.to);
    const Instant since = directed_since[directive.to] =
        known == directed_since_.end() ? timers_.now() : known->second;
    if (timers_.reached(since + 2 * timing_.directive_repeat))
      outbox_.send_by_way_of(map_.nodes()[detours_.below(map_.nodes().size())].id, directive.to,
                             directive.message);
  }
  directed_since_ = std::move(directed_since);
}

void Rebalancer::plan() {
  Census census(map_);
  std::vector<Directive> directives;
  CopyPlanner copies(map_, census, directives);
  note_sick_hosts(census);
  copies.restore(overdue_shards(census));
  const bool resharding = plan_resharding(map_, census, copies, directives);

  const Instant calm_at = std::max(learner_.last_new_trouble() + timing_.rebalance_after, next_spread_);
  if (timers_.now() < calm_at) {
    plan_at_ = std::min(plan_at_, calm_at);
  } else if (directives.empty() && !resharding) {
    note_unsteady_nodes(census);
    directives = plan_hand_overs(map_, census);
    if (directives.empty()) copies.untangle();
    if (!directives.empty()) next_spread_ = timers_.now() + timing_.spread_every;
  }
  grant_rebuilds(directives);

  send(directives);
  if (!directives.empty()) plan_at_ = std::min(plan_at_, timers_.now() + timing_.directive_repeat);
}

void Rebalancer::turn() {
  const bool acting = map_.rebalancer() == &map_.self();
  if (!revision_.advance(map_, timers_, acting ? timing_.survey_pace(map_.nodes().size()) : 0us) &&
      !timers_.reached_or_wake(plan_at_))
    return;
  plan_at_ = kNever;
  if (!acting || map_.cluster_stopping() || !knows_every_copy(map_)) return short_since_.clear();
  plan();
  timers_.wake_by(plan_at_);
}

}  // namespace quorate::cluster
