#include "cluster/map.h"

#include <xxhash.h>

#include "base/random.h"

namespace quorate::cluster {
namespace {

std::uint64_t mixed(std::uint64_t number) { return number == 0 ? 0 : Random(number)(); }

void set_member(std::set<ShardId>& shards, ShardId shard, bool member) {
  if (member) {
    shards.insert(shard);
  } else {
    shards.erase(shard);
  }
}

}  // namespace

std::uint64_t key_of(const NodeId& id) { return XXH3_64bits(id.bytes.data(), id.bytes.size()) | 1; }

std::uint64_t fingerprint(const NodeEntry& entry) {
  return mixed(key_of(entry.id) ^ entry.run.value ^
               mixed(entry.version * 4 + static_cast<unsigned>(entry.standing)));
}

const NodeEntry* Map::node(const NodeId& id) const {
  const auto found = index_.find(id);
  return found == index_.end() ? nullptr : &nodes_[found->second];
}

std::size_t Map::population() const {
  return nodes_.size() - std::ranges::count(nodes_, NodeEntry::Standing::kForgotten, &NodeEntry::standing);
}

std::string Map::name(const NodeId& id) const {
  const NodeEntry* entry = node(id);
  return entry ? entry->name() : id.brief();
}

const Record* Map::record(ShardId shard) const {
  return shard.value < records_.size() && records_[shard.value].epoch ? &records_[shard.value] : nullptr;
}

Epoch Map::epoch(ShardId shard) const {
  return shard.value < records_.size() ? records_[shard.value].epoch : Epoch();
}

const Record* Map::in_doubt(ShardId shard) const {
  const Record* pending = roll_.pending_for(shard);
  return pending && pending->epoch > epoch(shard) ? pending : nullptr;
}

bool Map::gone(const Member& member) const {
  const NodeEntry* entry = node(member.node);
  return entry && (!entry->alive() || (entry->version >= member.since && entry->copy != member.copy));
}

const Record* Map::recorded(const NodeId& node) const {
  const auto found = std::ranges::find_if(records_, [&](const Record& record) { return record.find(node); });
  return found == records_.end() ? nullptr : &*found;
}

std::size_t Map::live_copies(const Record& record) const {
  return std::ranges::count_if(record.in_sync, [this](const Member& member) { return !gone(member); });
}

bool Map::holds(const Roll& roll) const {
  for (std::uint16_t shard = 0; shard < roll.floors.size(); ++shard) {
    if (epoch(ShardId(shard)) < roll.floor(ShardId(shard))) return false;
  }
  return true;
}

bool Map::merge(const NodeEntry& entry) {
  const NodeEntry* known = node(entry.id);
  if (known && entry.age() <= known->age()) return false;
  overwrite(entry);
  return true;
}

void Map::overwrite(const NodeEntry& entry) {
  const auto [place, fresh] = index_.try_emplace(entry.id, nodes_.size());
  if (fresh) {
    nodes_.push_back(entry);
  } else {
    digest_ -= fingerprint(nodes_[place->second]);
    nodes_[place->second] = entry;
  }
  digest_ += fingerprint(entry);
  ++revision_;
}

bool Map::merge(const Record& record) {
  const ShardId shard = record.shard();
  if (record.epoch <= epoch(shard)) return false;
  if (records_.size() <= shard.value) records_.resize(shard.value + 1);
  digest_ += mixed(record.epoch.value) - mixed(epoch(shard).value);
  records_[shard.value] = record;
  set_member(sources_, shard, record.outgoing.has_value());
  set_member(own_shards_, shard, record.find(nodes_.front().id) != nullptr);
  top_epoch_ = std::max(top_epoch_, record.epoch);
  ++revision_;
  return true;
}

bool Map::merge(const Goal& goal) {
  if (goal.version <= goal_.version) return false;
  digest_ += goal.version - goal_.version;
  goal_ = goal;
  ++revision_;
  return true;
}

bool Map::merge(Roll roll) {
  if (roll.number <= roll_.number || !roll.valid() || !holds(roll)) return false;
  roll_ = std::move(roll);
  ++revision_;
  return true;
}

void Map::drop_roll() {
  roll_ = {};
  ++revision_;
}

}  // namespace quorate::cluster
