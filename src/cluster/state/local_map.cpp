#include "cluster/state/local_map.h"

#include "base/check.h"

namespace quorate::cluster {

LocalMap::LocalMap(const NodeEntry& self) : id(self.id), run(self.run) {
  QUORATE_CHECK(self.valid());
  overwrite(self);
}

const Record* LocalMap::led_record() const {
  const Record* record = home_record();
  return record && record->led_by(self().copy) ? record : nullptr;
}

std::vector<NodeId> LocalMap::shard_peers() const {
  std::vector<NodeId> peers;
  if (const Record* record = home_record()) {
    for (const Member& member : record->in_sync) {
      if (member.node != id) peers.push_back(member.node);
    }
    if (record->logger && record->logger->node != id) peers.push_back(record->logger->node);
  }
  return peers;
}

const NodeEntry* LocalMap::rebalancer() const {
  for (const Seat& seat : roll().seats) {
    const NodeEntry* entry = node(seat.node);
    if (entry && entry->alive() && entry->run == seat.run && !entry->leaving) return entry;
  }
  return nullptr;
}

bool LocalMap::cluster_stopping() const {
  const auto leaving = std::ranges::count_if(roll().seats, [this](const Seat& seat) {
    const NodeEntry* entry = node(seat.node);
    return entry && entry->leaving && entry->alive();
  });
  if (static_cast<std::size_t>(leaving) < roll().majority()) return false;
  std::size_t copies = 0;
  std::size_t staying = 0;
  for (const Record& record : active_records()) {
    copies += record.in_sync.size();
    staying += std::ranges::count_if(record.in_sync, [this](const Member& member) {
      const NodeEntry* entry = node(member.node);
      return entry && entry->alive() && !entry->leaving;
    });
  }
  return 2 * staying <= copies && std::ranges::any_of(nodes(), [](const NodeEntry& entry) {
           return entry.alive() && entry.leaving && !entry.draining;
         });
}

}  // namespace quorate::cluster
