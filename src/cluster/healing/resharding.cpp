#include "cluster/healing/resharding.h"

#include <algorithm>
#include <numeric>
#include <ranges>
#include <set>

#include "cluster/state/dead_shards.h"

namespace quorate::cluster {
namespace {

// Bounds the work that a failure throws away, and the memory held twice.
constexpr std::size_t kSlotsPerMove = 512;
constexpr std::size_t kMovesAtOnce = 16;

SlotSet first_slots(const SlotSet& slots, std::size_t count) {
  SlotSet first;
  for (const SlotRange range : slots.ranges()) {
    const std::size_t room = count - first.size();
    if (room == 0) break;
    first = first | SlotSet(range.first,
                            static_cast<Slot>(std::min<std::size_t>(range.last, range.first + room - 1)));
  }
  return first;
}

// With the slots that have left their source for it, but are not yet in its record.
SlotSet slots_of(const Map& map, const Record& record) {
  SlotSet slots = record.slots;
  for (const ShardId source : map.sources()) {
    const Move& move = *map.record(source)->outgoing;
    if (move.dropped && move.peer == record.shard() && record.added < move.begun) slots = slots | move.slots;
  }
  return slots;
}

// A slot that outweighs an equal share of what is left gets a shard to itself. The heaviest comes first.
std::vector<Slot> oversized_slots(std::span<const double> weights, std::size_t shards) {
  std::vector<Slot> slots(kSlotCount);
  std::iota(slots.begin(), slots.end(), 0);
  std::ranges::stable_sort(slots, std::greater(), [&](Slot slot) { return weights[slot]; });
  double left = std::reduce(weights.begin(), weights.end());
  std::size_t count = 0;
  while (count + 1 < shards && weights[slots[count]] > left / static_cast<double>(shards - count))
    left -= weights[slots[count++]];
  slots.resize(count);
  return slots;
}

}  // namespace

std::vector<Goal::Share> share_out(const Map& map, std::size_t shards, std::span<const double> weights) {
  struct Pile {
    ShardId shard;
    double quota = 0;  // None if it has an oversized slot.
    std::vector<Slot> slots;
    double weight = 0;
  };
  std::vector<Pile> piles;
  std::vector<bool> kept(kSlotCount);
  const auto add_pile = [&](ShardId shard) { piles.push_back({shard}); };
  const auto full = [&](const Pile& pile, Slot slot) {
    return !pile.slots.empty() && pile.weight + weights[slot] / 2 > pile.quota;
  };
  const auto put = [&](Pile& pile, Slot slot) {
    pile.slots.push_back(slot);
    pile.weight += weights[slot];
  };

  std::vector<SlotSet> held;  // By each shard that stays.
  for (const Record& record : map.active_records() | std::views::take(shards)) {
    add_pile(record.shard());
    held.push_back(slots_of(map, record));
  }
  std::uint16_t next = map.shard_limit();
  for (const Goal::Share& share : map.goal().shares) {
    // The last goal's new shards may have taken the spares by now, unknown to this node.
    if (!map.record(share.shard) && piles.size() < shards) add_pile(share.shard);
    next = std::max<std::uint16_t>(next, share.shard.value + 1);
  }
  while (piles.size() < shards) add_pile(ShardId(next++));

  // An oversized slot stays where it is if it can.
  double rest = std::reduce(weights.begin(), weights.end());
  const std::vector<Slot> oversized = oversized_slots(weights, shards);
  const auto keep = [&](Pile& pile, Slot slot) {
    kept[slot] = true;
    put(pile, slot);
  };
  for (const Slot slot : oversized) {
    rest -= weights[slot];
    for (std::size_t index = 0; index < held.size(); ++index) {
      if (held[index].contains(slot) && piles[index].slots.empty()) keep(piles[index], slot);
    }
  }
  const auto is_empty = [](const Pile& pile) { return pile.slots.empty(); };
  for (const Slot slot : oversized) {
    if (!kept[slot]) keep(*std::find_if(piles.rbegin(), piles.rend(), is_empty), slot);
  }
  std::size_t sharers = 0;
  for (Pile& pile : piles | std::views::filter(is_empty))
    pile.quota =
        rest / kSlotCount * static_cast<double>(equal_share(sharers++, shards - oversized.size()).size());

  // Each shard that stays keeps its lowest slots, up to its share.
  for (std::size_t index = 0; index < held.size(); ++index) {
    held[index].for_each([&](Slot slot) {
      if (!kept[slot] && !full(piles[index], slot)) keep(piles[index], slot);
    });
  }

  // The rest go in runs, so that ranges stay long. What rounding leaves over goes to the lightest, slot by
  // slot.
  auto filling = piles.begin();
  for (Slot slot = 0; slot < kSlotCount; ++slot) {
    if (kept[slot]) continue;
    while (filling != piles.end() && full(*filling, slot)) ++filling;
    put(filling != piles.end() ? *filling : *std::ranges::min_element(piles, {}, &Pile::weight), slot);
  }

  std::vector<Goal::Share> shares;
  for (const Pile& pile : piles) {
    SlotSet slots;
    for (const Slot slot : pile.slots) slots = slots | SlotSet(slot, slot);
    shares.push_back({pile.shard, std::move(slots)});
  }
  return shares;
}

std::vector<Transfer> transfers_to(const Map& map, const std::vector<Goal::Share>& shares) {
  std::vector<Transfer> transfers;
  for (const Record& record : map.active_records()) {
    const auto own = std::ranges::find(shares, record.shard(), &Goal::Share::shard);
    const SlotSet stray = own == shares.end() ? record.slots : record.slots - own->slots;
    if (stray.empty()) continue;
    for (const Goal::Share& share : shares) {
      const Record* target = map.record(share.shard);
      if (target && target->retired()) continue;
      if (SlotSet slots = stray & share.slots; !slots.empty())
        transfers.push_back({record.shard(), share.shard, std::move(slots)});
    }
  }
  return transfers;
}

bool goal_reached(const Map& map) {
  const Goal& goal = map.goal();
  const auto settled = [&](const Record& record) {
    return !record.incoming && !record.outgoing && !(record.has_no_slots() && !goal.has(record.shard()));
  };
  return std::ranges::all_of(map.active_records(), settled) && transfers_to(map, goal.shares).empty() &&
         std::ranges::all_of(goal.shares,
                             [&](const Goal::Share& share) { return map.record(share.shard) != nullptr; });
}

std::size_t copies_needed(const Map& map, const Census& census, const Transfer& transfer) {
  const Record* target = map.record(transfer.to);
  // The nodes of a shard that retires may be the only spares that the target will ever get.
  if (!target || (!map.goal().has(transfer.from) && !target->has_no_slots())) return 0;
  return std::min<std::size_t>(census.shards.at(transfer.from).in_sync, map.copies());
}

bool awaits_spare(const Map& map, const Census& census, const Transfer& transfer) {
  const auto target = census.shards.find(transfer.to);
  return target != census.shards.end() &&
         target->second.holders.size() < copies_needed(map, census, transfer);
}

bool plan_resharding(const Map& map, const Census& census, CopyPlanner& copies,
                     std::vector<Directive>& directives) {
  const Goal& goal = map.goal();
  for (const auto& [id, shard] : census.shards) {
    if (shard.record || map.in_doubt(id) || goal.has(id)) continue;
    for (const NodeEntry* node : shard.holders)
      directives.push_back({node->id, Assign{node->version}});  // An earlier goal's founder.
  }
  if (goal_reached(map)) return false;

  // A shard that is down may need the spares more.
  const bool all_led = std::ranges::all_of(map.active_records(), [&](const Record& record) {
    return holds_nothing(map, record) || !map.gone(record.primary());
  });
  for (const Goal::Share& share : goal.shares) {
    if (!all_led) break;
    const Record* record = map.record(share.shard);
    if (!record || (!record->retired() && holds_nothing(map, *record) && map.live_copies(*record) == 0))
      copies.form(share.shard);
  }

  // A shard takes part in one move at a time.
  std::set<ShardId> busy;
  for (const ShardId source : map.sources()) busy.insert({source, map.record(source)->outgoing->peer});
  const auto ready = [&](ShardId id) {
    const auto shard = census.shards.find(id);
    if (shard == census.shards.end() || busy.contains(id) || !shard->second.led ||
        shard->second.record->incoming)
      return false;
    // A new shard gets all the copies that it can before its first slots, while they cost nothing.
    const std::size_t needed = shard->second.record->has_no_slots()
                                   ? std::min<std::size_t>(shard->second.holders.size(), map.copies())
                                   : 0;
    return shard->second.in_sync >= std::max<std::size_t>(needed, map.min_copies());
  };
  for (const Transfer& transfer : transfers_to(map, goal.shares)) {
    if (busy.size() >= 2 * kMovesAtOnce || !ready(transfer.from) || !ready(transfer.to) ||
        census.shards.at(transfer.to).in_sync < copies_needed(map, census, transfer))
      continue;
    const Record& source = *map.record(transfer.from);
    directives.push_back({source.primary().node,
                          BeginMove{source.epoch, transfer.to, first_slots(transfer.slots, kSlotsPerMove)}});
    busy.insert({transfer.from, transfer.to});
  }

  for (const Record& record : map.active_records()) {
    if (!holds_nothing(map, record) || goal.has(record.shard())) continue;
    if (map.live_copies(record) == 0) copies.form(record.shard());  // Only a primary can retire it.
    if (!busy.contains(record.shard())) directives.push_back({record.primary().node, Retire{record.epoch}});
  }
  return true;
}

}  // namespace quorate::cluster
