#include "cluster/healing/resharding.h"

#include <numeric>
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

}  // namespace

std::vector<Goal::Share> share_out(const Map& map, std::size_t shards, std::span<const double> weights) {
  struct Pile {
    ShardId shard;
    double quota;
    std::vector<Slot> slots;
    double weight = 0;
  };
  std::vector<Pile> piles;
  std::vector<bool> kept(kSlotCount);
  const double mean = std::reduce(weights.begin(), weights.end()) / kSlotCount;
  const auto add_pile = [&](ShardId shard) -> Pile& {
    return piles.emplace_back(
        Pile{shard, mean * static_cast<double>(equal_share(piles.size(), shards).size())});
  };
  const auto full = [&](const Pile& pile, Slot slot) {
    return !pile.slots.empty() && pile.weight + weights[slot] / 2 > pile.quota;
  };
  const auto put = [&](Pile& pile, Slot slot) {
    pile.slots.push_back(slot);
    pile.weight += weights[slot];
  };

  // Each shard that stays keeps its lowest slots, up to its share.
  for (const Record& record : map.active_records() | std::views::take(shards)) {
    Pile& pile = add_pile(record.shard());
    slots_of(map, record).for_each([&](Slot slot) {
      if (kept[slot] || full(pile, slot)) return;
      kept[slot] = true;
      put(pile, slot);
    });
  }
  std::uint16_t next = map.shard_limit();
  for (const Goal::Share& share : map.goal().shares) {
    // The last goal's new shards may have taken the spares by now, unknown to this node.
    if (!map.record(share.shard) && piles.size() < shards) add_pile(share.shard);
    next = std::max<std::uint16_t>(next, share.shard.value + 1);
  }
  while (piles.size() < shards) add_pile(ShardId(next++));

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
    if (busy.size() >= 2 * kMovesAtOnce || !ready(transfer.from) || !ready(transfer.to)) continue;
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
