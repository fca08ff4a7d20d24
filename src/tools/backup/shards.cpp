#include "tools/backup/shards.h"

#include <algorithm>

#include "client/slot_map.h"
#include "tools/admin/session.h"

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

BackupJob bound_to_its_cluster(BackupJob job) {
  job.access = Session(job.seed, job.access).bound_access();
  return job;
}

std::optional<std::int64_t> cluster_time(const BackupJob& job) {
  const resp::Reply time = client::Client(job.seed, job.access, kBackupTimeout).call({"TIME"});
  if (time.is_error()) return std::nullopt;
  return std::stoll(time.elements.at(0).text) * 1000 + std::stoll(time.elements.at(1).text) / 1000;
}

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

Address fetch_primary(std::vector<Address> nodes, const client::Access& access, Slot slot,
                      std::size_t attempt) {
  std::ranges::rotate(nodes, nodes.begin() + static_cast<std::ptrdiff_t>(attempt % nodes.size()));
  const std::vector<ShardSlots> shards = fetch_shards(nodes, access, SlotSet(slot, slot));
  return std::ranges::find_if(shards, [&](const ShardSlots& shard) { return shard.slots.contains(slot); })
      ->primary;
}

std::vector<Address> fetch_nodes(const BackupJob& job) {
  const Session session(job.seed, job.access);
  std::vector<Address> nodes = session.nodes();
  for (const Json& node : session.status().value("nodes", Json::array())) {
    if (node.at("id") == session.status().at("self"))
      nodes.insert(nodes.begin(), client::parse_address(node.at("address")));
  }
  return nodes;
}

}  // namespace quorate::tools
