#include "cluster/healing/census.h"

#include <absl/container/flat_hash_map.h>

#include "cluster/state/sidelining.h"

namespace quorate::cluster {
namespace {

// A zone is out if most of its nodes are, and more than one.
void note_waits_for_zones(const Map& map, std::map<ShardId, Census::Shard>& shards) {
  std::map<std::string_view, std::size_t> staying;
  std::map<std::string_view, Group> away;
  for (const NodeEntry& node : map.nodes()) {
    staying[node.zone] += node.staying() ? 1 : 0;
    if (!node.staying()) away[node.zone].push_back(&node);
  }
  std::map<ShardId, Group> awaited;
  for (const auto& [zone, nodes] : away) {
    if (staying.size() < 2 || nodes.size() < 2 || nodes.size() <= staying[zone]) continue;
    for (const NodeEntry* node : nodes) {
      if (node->shard) awaited[*node->shard].push_back(node);
    }
  }
  for (auto& [id, shard] : shards) {
    if (awaited.contains(id) && shard.holders.size() >= 2 &&
        shard.holders.size() + awaited[id].size() >= map.copies())
      shard.awaited_zone = awaited[id].front()->zone;
  }
}

// A primary that gave way because its replicas did not answer may be cut from its heir too. While the shard
// refuses writes, another node is therefore tried at once.
bool may_be_cut_from_its_heir(const Map& map, const NodeEntry& node, const Census::Shard& shard) {
  const Sidelined* slow = shard.in_sync < map.min_copies() ? sidelined(map, node) : nullptr;
  return slow != nullptr && slow->led && slow->symptom == replication::Symptom::kNoAnswers;
}

}  // namespace

bool Census::Shard::at_rest() const {
  return led && stalled.empty() && holders.size() == record->in_sync.size() && !record->incoming &&
         !record->outgoing && std::ranges::all_of(holders, [this](const NodeEntry* node) {
           return synced(node) && node->staying();
         });
}

Census::Census(const Map& map) : spread(map.nodes(), map.copies()) {
  absl::flat_hash_map<NodeId, ShardId> recorded;
  absl::flat_hash_map<NodeId, ShardId> bereaved;  // Of dead shards. They are kept for their recovery.
  for (const Record& record : map.active_records()) {
    shards[record.shard()] = {&record, !map.gone(record.primary()), map.live_copies(record)};
    for (const Member& member : record.in_sync) {
      if (!map.gone(member)) {
        recorded[member.node] = record.shard();
      } else if (map.live_copies(record) == 0) {
        bereaved[member.node] = record.shard();
      }
    }
  }
  for (const NodeEntry& node : map.nodes()) {
    if (!node.alive() || node.draining) continue;
    const auto in_record = recorded.find(node.id);
    if (in_record != recorded.end()) {
      Shard& shard = shards[in_record->second];
      shard.bytes = std::max(shard.bytes, node.vitals.data_bytes);
      (node.reassigned ? shard.departing : shard.holders).push_back(&node);
      if (!node.reassigned) continue;
    }
    if (node.disk_failing) continue;  // It could not be admitted anywhere.
    const Record* wished = node.shard ? map.record(*node.shard) : nullptr;
    if (node.shard && !(wished && wished->retired())) {
      Shard& shard = shards[*node.shard];
      const bool stalled =
          (node.stalled || may_be_cut_from_its_heir(map, node, shard)) && shard.led && !shard.synced(&node);
      (stalled ? shard.stalled : shard.holders).push_back(&node);
    } else if (const auto dead = bereaved.find(node.id); dead != bereaved.end()) {
      shards[dead->second].holders.push_back(&node);
    } else if (in_record == recorded.end() && !node.leaving &&
               node.activity != NodeEntry::Activity::kLoading) {
      spares.push_back(&node);
    }
  }
  note_waits_for_zones(map, shards);
  // Every rebalancer then makes the same choices, whatever the order in which it learned of the nodes.
  std::ranges::sort(spares, {}, &NodeEntry::id);
  for (auto& [id, shard] : shards) {
    std::ranges::sort(shard.holders, {}, &NodeEntry::id);
    std::ranges::sort(shard.stalled, {}, &NodeEntry::id);
  }
}

}  // namespace quorate::cluster
