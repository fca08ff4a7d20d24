// Builds maps for tests. Node n is on rack n % racks, which is also its host.
#pragma once

#include <gmock/gmock.h>

#include "cluster/healing/placement.h"
#include "cluster/state/map.h"
#include "cluster/state/seating.h"

namespace quorate::cluster {

inline NodeId id_of(unsigned number) {
  NodeId id;
  id.bytes[0] = number >> 8;
  id.bytes[1] = number & 0xff;
  return id;
}

inline unsigned number_of(const NodeId& id) { return id.bytes[0] << 8 | id.bytes[1]; }

inline NodeEntry entry_of(unsigned number, unsigned racks) {
  const std::string rack = "rack-" + std::to_string(number % racks);
  return {.id = id_of(number),
          .version = {0, 2},
          .run = RunId(1000 + number),
          .copy = CopyId(5000 + number),
          .address = {"127.0.0.1", static_cast<std::uint16_t>(7000 + number)},
          .host = rack,
          .rack = rack};
}

class Fleet {
 public:
  // Each list is a shard's nodes, its primary first. The other nodes are spares.
  Fleet(unsigned nodes, unsigned racks, const std::vector<std::vector<unsigned>>& shards,
        unsigned replicas = 2) {
    for (unsigned number = 0; number < nodes; ++number) map.merge(entry_of(number, racks));
    for (std::uint16_t shard = 0; shard < shards.size(); ++shard) {
      const Epoch epoch = make_epoch(1, ShardId(shard));
      Record record{
          .epoch = epoch, .tenure = Tenure(epoch.value), .slots = equal_share(shard, shards.size())};
      for (const unsigned number : shards[shard]) {
        edit(number, [&](NodeEntry& entry) { entry.shard = ShardId(shard); });
        record.in_sync.push_back(node(number).member());
      }
      map.merge(record);
    }
    map.merge(founding_roll(map, 1, replicas));
  }

  const NodeEntry& node(unsigned number) const { return *map.node(id_of(number)); }
  const Record& record(std::uint16_t shard) const { return *map.record(ShardId(shard)); }
  Epoch next_epoch(std::uint16_t shard) const {
    return make_epoch(map.top_ballot_number() + 1, ShardId(shard));
  }

  template <typename Edit>
  void edit(unsigned number, Edit change) {
    NodeEntry entry = node(number);
    change(entry);
    entry.version = entry.version.next();
    map.merge(entry);
    map.note_heard(entry.id, entry.run);
  }
  void fail(unsigned number) { map.merge(node(number).with(NodeEntry::Liveness::kFailed)); }
  void choose(Record record) {
    record.epoch = next_epoch(record.shard().value);
    map.merge(record);
  }

  Map map;
};

inline std::vector<unsigned> numbers_in(const Record& record) {
  std::vector<unsigned> numbers;
  for (const Member& member : record.in_sync) numbers.push_back(number_of(member.node));
  return numbers;
}

}  // namespace quorate::cluster
