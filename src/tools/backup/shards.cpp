#include "tools/backup/shards.h"

#include <algorithm>

#include "client/slot_map.h"

namespace quorate::tools {
namespace {

client::SlotMap fetch_map(const std::vector<Address>& nodes, const client::Access& access) {
  for (auto node = nodes.begin();; ++node) {
    try {
      client::Client client(*node, access, 3s);
      return client::SlotMap::fetch_owners(client);
    } catch (const client::ConnectionError&) {
      if (node + 1 == nodes.end()) throw;
    }
  }
}

}  // namespace

std::vector<ShardSlots> fetch_shards(std::vector<Address>& nodes, const client::Access& access,
                                     const SlotSet& needed) {
  const client::SlotMap map = fetch_map(nodes, access);
  map.require_primaries(needed);
  if (!map.ranges.empty()) nodes.clear();
  for (const client::SlotMap::Range& range : map.ranges) {
    if (std::ranges::count(nodes, range.primary) > 0) continue;
    nodes.push_back(range.primary);
    nodes.insert(nodes.end(), range.replicas.begin(), range.replicas.end());
  }
  return map.shards();
}

std::vector<Address> fetch_nodes(const BackupJob& job) {
  std::vector<Address> nodes{job.seed};
  fetch_shards(nodes, job.access, {});
  nodes.insert(nodes.begin(), job.seed);
  return nodes;
}

}  // namespace quorate::tools
