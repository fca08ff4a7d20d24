#include "cluster/state/sidelining.h"

#include <set>
#include <string_view>

namespace quorate::cluster {
namespace {

// Those of every shard that are out of sync for being slow.
std::vector<std::pair<const NodeEntry*, const Sidelined*>> slow_nodes(const Map& map) {
  std::vector<std::pair<const NodeEntry*, const Sidelined*>> nodes;
  for (const Record& record : map.active_records()) {
    for (const Sidelined& each : record.sidelined) {
      const NodeEntry* node = map.node(each.node);
      if (node && sidelined(map, *node)) nodes.emplace_back(node, &each);
    }
  }
  return nodes;
}

// When many machines seem slow, the cause is more likely shared, and dropping copies would only weaken
// shards. One rack may be slow as a whole, so the node's own is not counted.
bool too_many_are_slow(const Map& map, const NodeEntry& node) {
  constexpr std::size_t kLeast = 2;
  constexpr std::size_t kOneIn = 10;
  std::set<std::string_view> slow;
  for (const auto& [other, why] : slow_nodes(map)) {
    if (other->host != node.host && (node.rack.empty() || other->rack != node.rack)) slow.insert(other->host);
  }
  if (slow.size() < kLeast) return false;
  std::set<std::string_view> hosts;
  for (const NodeEntry& other : map.nodes()) {
    if (other.alive()) hosts.insert(other.host);
  }
  return slow.size() * kOneIn >= hosts.size();
}

}  // namespace

bool has_enough_without(const Map& map, const Record& record, const Member& member) {
  const NodeEntry* node = map.node(member.node);
  if (node == nullptr) return false;
  std::size_t left = 0;
  std::set<std::string_view> hosts;
  std::set<std::string_view> racks;
  for (const Member& other : record.in_sync) {
    const NodeEntry* entry = map.node(other.node);
    if (other == member || !entry || map.gone(other) || entry->disk_failing || !entry->staying()) continue;
    ++left;
    hosts.insert(entry->host);
    racks.insert(entry->rack);
  }
  // Copies that all share a rack already have no spread to lose.
  const bool racks_suffice = racks.size() > 1 || racks.contains(node->rack);
  return left >= map.min_copies() && hosts.size() > 1 && racks_suffice;
}

bool can_spare(const Map& map, const Record& record, const Member& member) {
  return has_enough_without(map, record, member) && !too_many_are_slow(map, *map.node(member.node));
}

// One silence says nothing of a host's pace.
bool host_is_slow(const Map& map, const NodeId& node) {
  const NodeEntry* entry = map.node(node);
  return entry && std::ranges::any_of(slow_nodes(map), [&](const auto& slow) {
           return slow.first != entry && slow.first->host == entry->host &&
                  slow.second->symptom != replication::Symptom::kNoAnswers;
         });
}

std::vector<const NodeEntry*> returning_nodes(const Map& map, const Record& record) {
  std::vector<const NodeEntry*> nodes;
  for (const NodeEntry& node : map.nodes()) {
    const bool follows = node.shard == record.shard() && node.activity == NodeEntry::Activity::kRunning;
    if (follows && node.staying() && !record.find(node.id)) nodes.push_back(&node);
  }
  return nodes;
}

bool can_replace_primary(const Map& map, const Record& record) {
  Record restored = record;
  for (const NodeEntry* node : returning_nodes(map, record)) restored.in_sync.push_back(node->member());
  return can_spare(map, restored, record.primary());
}

const Sidelined* sidelined(const Map& map, const NodeEntry& node) {
  const Record* record = node.alive() && !node.draining && node.shard ? map.record(*node.shard) : nullptr;
  if (record == nullptr) return nullptr;
  const auto found = std::ranges::find(record->sidelined, node.id, &Sidelined::node);
  return found == record->sidelined.end() ? nullptr : &*found;
}

void sideline(Record& record, Sidelined entry) {
  std::erase_if(record.sidelined, [&](const Sidelined& each) { return each.node == entry.node; });
  if (record.sidelined.size() == kMaxReplicas) record.sidelined.erase(record.sidelined.begin());
  entry.reason.resize(std::min(entry.reason.size(), Sidelined::kMaxReason));
  record.sidelined.push_back(std::move(entry));
}

void tidy_sidelined(const Map& map, Record& record) {
  std::erase_if(record.sidelined, [&](const Sidelined& each) {
    const NodeEntry* node = map.node(each.node);
    return record.find(each.node) || !node || !node->alive() || node->shard != record.shard();
  });
}

}  // namespace quorate::cluster
