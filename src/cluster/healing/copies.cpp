#include "cluster/healing/copies.h"

#include "base/testing.h"

namespace quorate::cluster {
namespace {

constexpr unsigned kUntanglesAtOnce = 4;
// A node loads this much in about the time that another would take to step in.
constexpr std::uint64_t kQuicklyLoaded = 500'000'000;

Group without(Group group, const NodeEntry* node) {
  std::erase(group, node);
  return group;
}

// Those that could be taking its writes within a moment.
std::size_t holders_at_hand(const Census::Shard& shard) {
  return std::ranges::count_if(shard.holders, [&](const NodeEntry* node) {
    return node->activity != NodeEntry::Activity::kLoading || shard.synced(node) ||
           shard.bytes <= kQuicklyLoaded;
  });
}

}  // namespace

void CopyPlanner::assign(Offer offer, std::optional<ShardId> shard, bool create) {
  if (offer.from) std::erase(*offer.from, offer.node);
  if (shard) census_.shards[*shard].holders.push_back(offer.node);
  moved_.insert(offer.node->id);
  directives_.push_back({offer.node->id, Assign{offer.node->version, shard, create}});
}

// Among equals, one from the rack with most spares, which keeps a choice of racks for the next shard. A shard
// whose joiners have stalled wants a node unlike them, and gains nothing from one that has just stalled too.
// One of that `zone` comes before all others.
CopyPlanner::Offer CopyPlanner::best_spare(const Group& group, const Group& stalled,
                                           std::optional<std::string_view> zone) {
  if (census_.spares.empty()) return {};
  std::map<std::string_view, int> in_rack;
  for (const NodeEntry* node : census_.spares) ++in_rack[node->rack];
  // No shard watches a spare, so one of a lost rack is FAIL seconds after that rack's primaries are.
  std::map<std::string_view, int> failed;
  for (const NodeEntry& node : map_.nodes()) failed[node.rack] += !node.alive();
  const auto may_be_lost = [&](const NodeEntry* node) {
    return group.size() < map_.min_copies() && failed[node->rack] > 1;
  };
  // One stalled node casts doubt on its host, but not on its zone, which the shard may need.
  const auto keeps_the_zone = [&](const NodeEntry* node) {
    return stalled.size() == 1 && group.size() >= map_.min_copies() && !node->zone.empty() &&
           node->zone == stalled.front()->zone && node->host != stalled.front()->host &&
           census_.spread.clash(*node, group) == 0;
  };
  const NodeEntry* best = std::ranges::min(census_.spares, {}, [&](const NodeEntry* node) {
    return std::tuple(zone && node->zone != *zone, node->stalled, may_be_lost(node), !keeps_the_zone(node),
                      census_.spread.clash(*node, stalled), census_.spread.clash(*node, group),
                      -in_rack[node->rack]);
  });
  return best->stalled && !stalled.empty() ? Offer{} : Offer{best, &census_.spares};
}

// A replica of a full shard, best one that is surplus there. Growth may weaken only the shards that are to
// retire.
CopyPlanner::Offer CopyPlanner::best_loan(const Group& group, bool for_new_shard, const Group& stalled) {
  Offer best;
  std::tuple<unsigned, bool, unsigned, bool> best_cost;
  for (auto& [id, donor] : census_.shards) {
    if (!donor.led || donor.in_sync < map_.copies() || donor.holders.size() < map_.copies() ||
        !donor.departing.empty())
      continue;
    if (donor.holders.size() <= map_.min_copies() || (for_new_shard && map_.goal().has(id))) continue;
    for (const NodeEntry* node : donor.holders) {
      if (donor.leads(node) || !node->staying() || node->disk_failing || moved_.contains(node->id) ||
          node->activity == NodeEntry::Activity::kLoading)
        continue;
      const std::tuple cost(census_.spread.clash(*node, stalled), donor.holders.size() == map_.copies(),
                            census_.spread.clash(*node, group), donor.synced(node));
      if (best.node && cost >= best_cost) continue;
      best = {node, &donor.holders};
      best_cost = cost;
    }
  }
  return best;
}

bool CopyPlanner::is_short(const Census::Shard& shard) const {
  return shard.led && shard.holders.size() < map_.copies();
}

// How much the shard wants the node: most to fill a gap, and less to replace a replica that shares a rack.
int CopyPlanner::need_for(const NodeEntry& node, const Census::Shard& shard) const {
  if (is_short(shard)) return census_.spread.clash(node, shard.holders) == 0 ? 2 : 0;
  return shard.led && std::ranges::any_of(shard.holders, [&](const NodeEntry* replica) {
           return !shard.leads(replica) && census_.spread.clash(*replica, shard.holders) > 0 &&
                  census_.spread.clash(node, without(shard.holders, replica)) == 0;
         });
}

// The holder to do without: one that shares a rack, then one that another shard needs, then one not yet in
// sync.
const NodeEntry* CopyPlanner::surplus_of(const Census::Shard& shard, const Group& among) const {
  return std::ranges::max(among, {}, [&](const NodeEntry* node) {
    int need = 0;
    for (const auto& [id, other] : census_.shards) {
      if (&other != &shard) need = std::max(need, need_for(*node, other));
    }
    return std::tuple(!shard.leads(node), node->disk_failing, census_.spread.clash(*node, shard.holders),
                      need, !shard.synced(node));
  });
}

void CopyPlanner::recall_departing(ShardId id, Census::Shard& shard) {
  for (const NodeEntry* node : shard.departing) {
    if (shard.in_sync >= map_.copies() && shard.in_sync > map_.min_copies() && shard.led &&
        !shard.leads(node))
      continue;
    QUORATE_PROBE("loan_recalled");
    const auto wished = node->shard ? census_.shards.find(*node->shard) : census_.shards.end();
    assign({node, wished == census_.shards.end() ? nullptr : &wished->second.holders}, id);
  }
}

void CopyPlanner::shed_surplus(Census::Shard& shard) {
  if (!shard.led || shard.holders.size() <= map_.copies() || shard.in_sync < map_.min_copies()) return;
  // Until the shard is whole, its joiners race. Only one that has yet to begin a full copy is surely not the
  // nearest.
  Group among = shard.holders;
  if (shard.in_sync < map_.copies())
    std::erase_if(among,
                  [](const NodeEntry* node) { return node->activity != NodeEntry::Activity::kWaiting; });
  if (among.empty()) return;
  const NodeEntry* node = surplus_of(shard, among);
  if (moved_.contains(node->id) || node->activity == NodeEntry::Activity::kLoading) return;
  if (shard.synced(node) && shard.in_sync - shard.departing.size() <= map_.copies()) return;
  QUORATE_PROBE("surplus_shed");
  assign({node, &shard.holders}, std::nullopt);
}

// A short shard keeps a few, since they may yet get through. If its primary is at fault, it must not use up
// every spare.
void CopyPlanner::shed_stalled(Census::Shard& shard) {
  const std::size_t kept = shard.in_sync < map_.copies() ? map_.copies() : 0;
  for (const NodeEntry* node : shard.stalled | std::views::drop(kept)) {
    if (!moved_.contains(node->id)) assign({node}, std::nullopt);
  }
}

void CopyPlanner::restore(const std::set<ShardId>& overdue) {
  for (auto& [id, shard] : census_.shards) recall_departing(id, shard);
  for (auto& [id, shard] : census_.shards) {
    // Of two copies that are told to stop, one stays until the other is back, and the shard takes writes
    // meanwhile.
    const bool refuses_writes = shard.in_sync < map_.min_copies();
    if (!refuses_writes && map_.copies() > map_.min_copies() && !overdue.contains(id)) continue;
    while (shard.led &&
           (refuses_writes ? holders_at_hand(shard) : shard.holders.size()) < map_.min_copies()) {
      Offer offer = best_spare(shard.holders, shard.stalled);
      const bool has_no_slots = shard.record->has_no_slots();
      if (!offer.node && (!has_no_slots || map_.goal().has(id)))
        offer = best_loan(shard.holders, has_no_slots, shard.stalled);
      if (!offer.node) break;
      if (offer.from != &census_.spares) QUORATE_PROBE("replica_borrowed");
      assign(offer, id);
    }
  }
  for (const ShardId id : overdue) {
    Census::Shard& shard = census_.shards[id];
    while (shard.holders.size() < map_.copies()) {
      const Offer offer = best_spare(shard.holders, shard.stalled, shard.awaited_zone);
      if (!offer.node || !shard.may_take(offer.node)) break;
      assign(offer, id);
    }
  }
  for (auto& [id, shard] : census_.shards) {
    shed_surplus(shard);
    shed_stalled(shard);
  }
}

void CopyPlanner::form(ShardId shard) {
  Group& holders = census_.shards[shard].holders;
  if (!holders.empty()) {
    directives_.push_back({holders.front()->id, Assign{holders.front()->version, shard, true}});
  } else if (const Offer offer =
                 census_.spares.empty() ? best_loan({}, map_.goal().has(shard)) : best_spare({});
             offer.node) {
    assign(offer, shard, true);
  }
}

// The replica that clashes most with the rest of a full shard at rest, if any does.
const NodeEntry* CopyPlanner::misplaced(const Census::Shard& shard) const {
  if (!shard.at_rest() || shard.holders.size() != map_.copies() ||
      census_.spread.clash_within(shard.holders) == 0)
    return nullptr;
  return std::ranges::max(shard.holders, {}, [&](const NodeEntry* node) {
    return std::pair(!shard.leads(node), census_.spread.clash(*node, shard.holders));
  });
}

bool CopyPlanner::replace_by_spare(ShardId shard, const NodeEntry* node) {
  const Group rest = without(census_.shards[shard].holders, node);
  const Offer spare = best_spare(rest);
  if (!spare.node || spare.node->stalled ||
      census_.spread.clash(*spare.node, rest) >= census_.spread.clash(*node, rest))
    return false;
  assign(spare, shard);
  return true;
}

// Sends the node to a shard that can give one back. That shard's surplus then finds its own way here.
bool CopyPlanner::swap_away(Census::Shard& shard, const NodeEntry* node) {
  const Group rest = without(shard.holders, node);
  // A spare fills the gap meanwhile, and must not make things worse.
  if (const Offer spare = best_spare(rest);
      spare.node &&
      (spare.node->stalled || census_.spread.clash(*spare.node, rest) > census_.spread.clash(*node, rest)))
    return false;
  for (auto& [id, other] : census_.shards) {
    if (&other == &shard || !other.at_rest() || other.holders.size() != map_.copies()) continue;
    if (census_.spread.clash(*node, other.holders) > 0) continue;
    if (std::ranges::none_of(other.holders, [&](const NodeEntry* back) {
          return !other.leads(back) && census_.spread.clash(*back, rest) == 0;
        }))
      continue;
    QUORATE_PROBE("copies_swapped");
    assign({node, &shard.holders}, id);
    return true;
  }
  return false;
}

void CopyPlanner::untangle() {
  const bool all_at_rest = std::ranges::all_of(census_.shards, [this](const auto& pair) {
    return !pair.second.led || (pair.second.at_rest() && pair.second.holders.size() <= map_.copies());
  });
  if (!all_at_rest) return;
  unsigned steps = 0;
  // Spares come first, since a swap may have freed one for just this. A shard that is short could take the
  // replica that a swap is to bring back.
  const bool may_swap = map_.copies() > 2 && std::ranges::none_of(census_.shards, [this](const auto& pair) {
                          return is_short(pair.second);
                        });
  for (const bool by_swap : {false, true}) {
    if (by_swap && (steps > 0 || !may_swap)) return;
    for (auto& [id, shard] : census_.shards) {
      if (steps == kUntanglesAtOnce) return;
      if (const NodeEntry* node = misplaced(shard))
        steps += by_swap ? swap_away(shard, node) : replace_by_spare(id, node);
    }
  }
}

}  // namespace quorate::cluster
