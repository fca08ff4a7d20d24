#include "cluster/healing/rebalancer.h"

#include "cluster/healing/copies.h"
#include "cluster/healing/primaries.h"
#include "cluster/healing/resharding.h"

namespace quorate::cluster {
namespace {

constexpr Duration kRepeatAfter = 250ms;
constexpr Duration kSpreadEvery = 1s;

}  // namespace

std::set<ShardId> Rebalancer::overdue_shards(const Census& census) {
  const Map& map = context_.map;
  std::map<ShardId, Instant> short_since;
  std::set<ShardId> overdue;
  std::set<ShardId> awaiting;  // A node that may soon be back.
  std::set<ShardId> drained;
  for (const NodeEntry& node : map.nodes()) {
    if (!node.shard) continue;
    if (!node.alive() || node.leaving || node.disk_failing) {
      awaiting.insert(*node.shard);
    } else if (node.draining) {
      drained.insert(*node.shard);
    }
  }
  for (const auto& [id, shard] : census.shards) {
    if (!shard.led || shard.holders.size() >= map.copies()) continue;
    const auto known = short_since_.find(id);
    const Instant due = (short_since[id] = known == short_since_.end() ? context_.now : known->second) +
                        context_.options.replace_after;
    if (due <= context_.now || !awaiting.contains(id) || drained.contains(id) ||
        shard.record->has_no_slots()) {
      overdue.insert(id);
    } else {
      plan_at_ = std::min(plan_at_, due);
    }
  }
  short_since_ = std::move(short_since);
  return overdue;
}

void Rebalancer::grant_rebuilds(std::vector<Directive>& directives) const {
  std::map<std::string_view, unsigned> on_host;
  Group waiting;
  for (const NodeEntry& node : context_.map.nodes()) {
    const Record* record = node.alive() && node.shard ? context_.map.record(*node.shard) : nullptr;
    if (!record || record->retired() || context_.map.gone(record->primary())) continue;
    if (node.activity == NodeEntry::Activity::kRebuilding) ++on_host[node.host];
    if (node.activity == NodeEntry::Activity::kWaiting) waiting.push_back(&node);
  }
  for (const NodeEntry* node : waiting) {
    if (on_host[node->host]++ < context_.options.rebuilds_per_host)
      directives.push_back({node->id, MayRebuild{}});
  }
}

void Rebalancer::plan() {
  const Map& map = context_.map;
  Census census(map);
  std::vector<Directive> directives;
  CopyPlanner copies(map, census, directives);
  copies.restore(overdue_shards(census));
  const bool resharding = plan_resharding(map, census, copies, directives);

  const Instant calm_at = std::max(context_.last_trouble + context_.options.rebalance_after, next_spread_);
  if (context_.now < calm_at) {
    plan_at_ = std::min(plan_at_, calm_at);
  } else if (directives.empty() && !resharding) {
    directives = plan_hand_overs(map, census);
    if (directives.empty()) copies.untangle();
    if (!directives.empty()) next_spread_ = context_.now + kSpreadEvery;
  }
  grant_rebuilds(directives);

  for (const Directive& directive : directives) context_.send(directive.to, directive.message);
  if (!directives.empty()) plan_at_ = std::min(plan_at_, context_.now + kRepeatAfter);
}

void Rebalancer::turn() {
  if (!revision_.due(context_) && !context_.due(plan_at_)) return;
  plan_at_ = kNever;
  if (context_.rebalancer() != &context_.self() || context_.cluster_stopping()) return short_since_.clear();
  plan();
  context_.wake_by(plan_at_);
}

}  // namespace quorate::cluster
