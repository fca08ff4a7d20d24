#include "gateway/core/shard_map.h"

#include <algorithm>
#include <numeric>

namespace quorate::gateway {

std::optional<Shard> Shard::parse(const resp::Reply& reply) {
  const std::vector<resp::Reply>& fields = reply.elements;
  if (fields.size() < 7) return std::nullopt;
  const std::optional<Address> primary = Address::parse(fields[5].text);
  if (!primary) return std::nullopt;
  const std::string& state = fields[2].text;
  Shard shard{fields[0].integer,
              fields[1].integer,
              state == "serving"    ? State::kServing
              : state == "electing" ? State::kElecting
                                    : State::kDown,
              fields[3].text,
              {},
              *primary};
  const std::vector<resp::Reply>& bounds = fields[4].elements;
  for (std::size_t i = 0; i + 1 < bounds.size(); i += 2) {
    const std::int64_t first = bounds[i].integer;
    const std::int64_t last = bounds[i + 1].integer;
    if (first < 0 || last < first || last >= kSlotCount) return std::nullopt;
    shard.slots = shard.slots | SlotSet(static_cast<Slot>(first), static_cast<Slot>(last));
  }
  for (const resp::Reply& replica : fields[6].elements) {
    if (const auto address = Address::parse(replica.text)) shard.replicas.push_back(*address);
  }
  if (fields.size() > 7) shard.recovery = fields[7].integer;
  if (fields.size() > 8) shard.loading = fields[8].integer != 0;
  if (fields.size() > 9) shard.surely_down = fields[9].integer != 0;
  return shard;
}

std::optional<FetchedMap> FetchedMap::parse(const resp::Reply& reply) {
  const std::vector<resp::Reply>& fields = reply.elements;
  if (fields.size() < 3) return std::nullopt;
  FetchedMap map{fields[0].text};
  for (const resp::Reply& entry : fields[1].elements) {
    if (auto shard = Shard::parse(entry)) map.shards.push_back(std::move(*shard));
  }
  for (const resp::Reply& entry : fields[2].elements) {
    if (auto address = Address::parse(entry.text)) map.spares.push_back(std::move(*address));
  }
  if (fields.size() > 3) map.recovered_ms = fields[3].integer;
  if (fields.size() > 4) map.level = static_cast<ProtocolLevel>(fields[4].integer);
  if (fields.size() > 5) map.replaced = fields[5].integer;
  return map;
}

bool FetchedMap::serves_any_slot() const {
  return std::ranges::any_of(
      shards, [](const Shard& shard) { return shard.state != Shard::State::kDown && !shard.slots.empty(); });
}

bool ShardMap::merge(const Shard& shard) {
  latest_recovery_ = std::max(latest_recovery_, shard.recovery);
  const auto known = std::ranges::find(shards_, shard.id, &Shard::id);
  if (known == shards_.end()) {
    if (shards_.size() == kNoShard) return false;
    shards_.push_back(shard);
    versions_.push_back(1);
    listed_.push_back(true);
    return true;
  }
  if (shard.epoch < known->epoch || shard == *known) return false;
  *known = shard;
  ++versions_[known - shards_.begin()];
  return true;
}

void ShardMap::learn(const Shard& shard) {
  if (merge(shard)) derive();
}

void ShardMap::learn_all(const std::vector<Shard>& shards, std::vector<Address> spares) {
  bool changed = !std::exchange(known_, true) || spares != spares_;
  spares_ = std::move(spares);
  for (const Shard& shard : shards) changed |= merge(shard);
  changed |= dissolve_unlisted(shards);
  if (changed) derive();
}

// A shard that has been removed is described no more. One that a node has yet to hear of has the higher
// epoch.
bool ShardMap::dissolve_unlisted(const std::vector<Shard>& listed) {
  bool changed = false;
  for (Shard& known : shards_) {
    const bool exists = std::ranges::count(listed, known.id, &Shard::id) != 0;
    changed |= listed_[&known - shards_.data()] != exists;
    listed_[&known - shards_.data()] = exists;
    if (exists) continue;
    for (const Shard& heir : listed) {
      if (heir.epoch <= known.epoch || (known.slots & heir.slots).empty()) continue;
      known.slots = known.slots - heir.slots;
      known.recovery = heir.epoch;  // Its last days went unseen.
      changed = true;
    }
  }
  return changed;
}

void ShardMap::doubt() {
  for (Shard& shard : shards_) shard.epoch = 0;
  known_ = false;
  ++era_;
}

void ShardMap::derive() {
  ++version_;
  std::vector<ShardIndex> oldest_first(shards_.size());
  std::iota(oldest_first.begin(), oldest_first.end(), 0);
  std::ranges::stable_sort(oldest_first, {}, [&](ShardIndex index) { return shards_[index].epoch; });
  std::ranges::fill(owners_, kNoShard);
  for (const ShardIndex index : oldest_first) {
    for (const SlotRange range : shards_[index].slots.ranges())
      std::fill(owners_.begin() + range.first, owners_.begin() + range.last + 1, index);
  }
  if (owners_ != last_owners_) note_moves();

  owned_.assign(shards_.size(), {});
  in_transit_from_.assign(shards_.size(), false);
  for (unsigned first = 0, last = 0; first < kSlotCount; first = ++last) {
    const ShardIndex owner = owners_[first];
    while (last + 1 < kSlotCount && owners_[last + 1] == owner) ++last;
    if (owner != kNoShard) owned_[owner] = owned_[owner] | SlotSet(first, last);
    for (unsigned slot = first; owner == kNoShard && slot <= last; ++slot) {
      if (last_owners_[slot] != kNoShard) in_transit_from_[last_owners_[slot]] = true;
    }
  }
  active_.clear();
  for (ShardIndex index = 0; index < shards_.size(); ++index) {
    if (!owned_[index].empty()) active_.push_back(index);
  }

  std::vector<ShardIndex> choices = active_;
  std::erase_if(choices, [&](ShardIndex index) { return shards_[index].state != Shard::State::kServing; });
  if (choices.empty()) choices = active_;
  // It stays through an election, or a client's messages would leave two nodes at once, and lose their order.
  const bool stays =
      std::ranges::binary_search(active_, home_) && shards_[home_].state == Shard::State::kElecting;
  if (known_ && !stays && !choices.empty() && !std::ranges::binary_search(choices, home_))
    home_ = choices[seed_ % choices.size()];
}

void ShardMap::note_moves() {
  const std::size_t before = moves_.size();
  for (std::size_t slot = 0; slot < kSlotCount; ++slot) {
    if (owners_[slot] == kNoShard) continue;
    const Move move{std::exchange(last_owners_[slot], owners_[slot]), owners_[slot]};
    if (move.from != kNoShard && move.from != move.to &&
        std::find(moves_.begin() + before, moves_.end(), move) == moves_.end())
      moves_.push_back(move);
  }
}

bool ShardMap::retired(ShardIndex index) const {
  return !std::ranges::binary_search(active_, index) && std::ranges::count(last_owners_, index) == 0;
}

std::vector<Address> ShardMap::nodes() const {
  std::vector<Address> nodes = spares_;
  for (ShardIndex index = 0; index < shards_.size(); ++index) {
    if (!listed_[index] && owned_[index].empty()) continue;
    nodes.push_back(shards_[index].primary);
    nodes.insert(nodes.end(), shards_[index].replicas.begin(), shards_[index].replicas.end());
  }
  std::ranges::sort(nodes);
  nodes.erase(std::unique(nodes.begin(), nodes.end()), nodes.end());
  return nodes;
}

}  // namespace quorate::gateway
