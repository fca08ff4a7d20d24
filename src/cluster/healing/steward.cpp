#include "cluster/healing/steward.h"

#include <fmt/format.h>

#include "cluster/healing/copies.h"
#include "cluster/healing/resharding.h"
#include "cluster/shard/succession.h"

namespace quorate::cluster {
namespace {

constexpr Duration kRepeatAfter = 250ms;
constexpr Duration kSpreadEvery = 1s;
constexpr std::size_t kHandOversAtOnce = 16;

}  // namespace

std::set<ShardId> Steward::overdue_shards(const Census& census) {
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
    if (due <= context_.now || !awaiting.contains(id) || drained.contains(id) || shard.record->bare()) {
      overdue.insert(id);
    } else {
      plan_at_ = std::min(plan_at_, due);
    }
  }
  short_since_ = std::move(short_since);
  return overdue;
}

void Steward::grant_rebuilds(std::vector<Directive>& directives) const {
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

// The hand-overs that help most go first, and slight unevenness is left alone, since each costs a short
// pause.
void Steward::spread_primaries(const Census& census, std::vector<Directive>& directives) const {
  struct HandOver {
    const NodeEntry* from;
    const NodeEntry* to;
    Tenure tenure;
  };
  const Map& map = context_.map;
  std::map<std::string_view, int> in_rack;
  std::map<std::string_view, int> on_host;
  const auto count = [&](const NodeEntry* node, int change) {
    in_rack[node->rack] += change;
    on_host[node->host] += change;
  };
  const auto gain = [&](const HandOver& step) {
    const int rack = in_rack[step.from->rack] - 1 - in_rack[step.to->rack];
    const int host = on_host[step.from->host] - 1 - on_host[step.to->host];
    if (rack > in_rack[step.from->rack] / 10) return std::pair(rack, host);
    const bool racks_no_worse = rack >= 0 || step.from->rack == step.to->rack;
    return std::pair(0, racks_no_worse && host > on_host[step.from->host] / 4 ? host : 0);
  };

  std::vector<HandOver> possible;
  for (const auto& [id, shard] : census.shards) {
    const NodeEntry* primary = shard.led ? map.node(shard.record->primary().node) : nullptr;
    if (!primary) continue;
    count(primary, 1);
    for (const NodeEntry* heir : shard.at_rest() ? live_heirs(map, *shard.record) : Group()) {
      if (heir->can_vote) possible.push_back({primary, heir, shard.record->tenure});
    }
  }
  for (std::size_t made = 0; made < kHandOversAtOnce && !possible.empty(); ++made) {
    const HandOver best = std::ranges::max(possible, {}, gain);
    if (gain(best) == std::pair(0, 0)) return;
    directives.push_back({best.to->id, Succeed{best.tenure}});
    count(best.from, -1);
    count(best.to, 1);
    std::erase_if(possible, [&](const HandOver& step) { return step.from == best.from; });
  }
}

void Steward::plan() {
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
    spread_primaries(census, directives);
    if (directives.empty()) copies.untangle();
    if (!directives.empty()) next_spread_ = context_.now + kSpreadEvery;
  }
  grant_rebuilds(directives);

  for (const Directive& directive : directives) context_.send(directive.to, directive.message);
  if (!directives.empty()) plan_at_ = std::min(plan_at_, context_.now + kRepeatAfter);
}

void Steward::turn() {
  if (!revision_.due(context_) && !context_.due(plan_at_)) return;
  plan_at_ = kNever;
  if (context_.steward() != &context_.self() || context_.cluster_stopping()) return short_since_.clear();
  plan();
  context_.wake_by(plan_at_);
}

}  // namespace quorate::cluster
