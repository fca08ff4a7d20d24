// CREATE: the first map of a new cluster.
#include <fmt/format.h>

#include <set>

#include "cluster/admin/fleet.h"
#include "cluster/healing/placement.h"
#include "cluster/state/seating.h"

namespace quorate::cluster {
namespace {

NodeEntry parse_entry(const Json& node) {
  const auto level = static_cast<ProtocolLevel>(
      node.contains("protocol_level") ? whole_number(node, "protocol_level", 0, 1 << 20) : 0);
  if (level < kLowestProtocolLevel)
    throw Refused(fmt::format("{:.300} cannot join: {}", node.value("address", "a node"),
                              why_too_old(level, kLowestProtocolLevel)));
  const auto id = NodeId::parse(node.at("id").get<std::string>());
  const auto address = Address::parse(node.at("address").get<std::string>());
  const auto bus = Address::parse(node.at("bus").get<std::string>());
  if (!id || !address || !bus) throw Refused("a node's id or address is malformed");
  NodeEntry entry{.id = *id,
                  .version = {whole_number(node, "incarnation", 0, 1ULL << 60),
                              whole_number(node, "version", 0, 1ULL << 60)},
                  .run = RunId(parse_hex_id(node.at("run"))),
                  .copy = CopyId(parse_hex_id(node.at("copy"))),
                  .address = address->with_bus(*bus),
                  .host = node.at("host"),
                  .rack = node.at("rack"),
                  .first_run = node.at("first_run"),
                  .from_create = true,
                  .highest_level = level,
                  .zone = node.value("zone", ""),
                  .release = node.value("release", "")};
  if (!entry.valid()) throw Refused(fmt::format("a label is longer than {} bytes", kMaxLabel));
  if (!node.value("cluster", Json()).is_null())
    throw Refused(fmt::format("{} is in a cluster already", entry.name()));
  if (node.value("has_data", false))
    throw Refused(fmt::format("{} holds a shard's data; give it an empty folder", entry.name()));
  return entry;
}

std::vector<NodeEntry> parse_entries(const LocalMap& map, const Json& nodes) {
  if (!nodes.is_array() || nodes.size() > kMaxNodes)
    throw Refused(fmt::format("\"nodes\" must list at most {} nodes", kMaxNodes));
  std::vector<NodeEntry> entries;
  std::set<NodeId> ids;
  std::set<std::string> addresses;
  Spellings zones, racks, hosts;
  for (const Json& node : nodes) {
    NodeEntry& entry = entries.emplace_back(parse_entry(node));
    entry.zone = zones.learn(entry.zone);
    entry.rack = racks.learn(entry.rack);
    entry.host = hosts.learn(entry.host);
    if (!ids.insert(entry.id).second) throw Refused(fmt::format("{} is listed twice", entry.name()));
    if (!addresses.insert(entry.address.text()).second)
      throw Refused(fmt::format("two nodes announce the address {}", entry.address.text()));
    if (entry.id == map.id && entry.run != map.run)
      throw Refused("this node has restarted since it answered NODE");
  }
  if (!ids.contains(map.id)) throw Refused("send CREATE to one of the nodes that it lists");
  return entries;
}

Json placement_warnings(const std::vector<Group>& groups, const Spread& spread, unsigned copies) {
  Json warnings = Json::array();
  const auto tangled =
      std::ranges::count_if(groups, [&](const Group& group) { return spread.clash_within(group) > 0; });
  if (tangled > 0)
    warnings.push_back(
        fmt::format("{} of {} shards have copies that share {}", tangled, groups.size(), spread.domains()));
  if (copies == 1) warnings.push_back("with no replicas, a shard is down while its node is");
  return warnings;
}

}  // namespace

Json FleetVerbs::create(const Json& request) {
  if (map_.cluster) throw Refused("this node is in a cluster already");
  const auto replicas = static_cast<unsigned>(whole_number(request, "replicas", 0, kMaxReplicas));
  const unsigned copies = replicas + 1;
  std::vector<NodeEntry> entries = parse_entries(map_, request.at("nodes"));
  const std::size_t shards = request.value("shards", Json()).is_null()
                                 ? std::max<std::size_t>(entries.size() / copies, 1)
                                 : whole_number(request, "shards", 1, kMaxShards - 1);
  if (shards * copies > entries.size()) {
    throw Refused(fmt::format("{} shards with {} replicas each need {} nodes, and there are {}", shards,
                              replicas, shards * copies, entries.size()));
  }
  if (replicas > 0 && entries.size() < 3)
    throw Refused("a cluster with replicas needs three nodes, so that two can outvote one; add a spare");

  const std::vector<Group> groups = place_shards(entries, shards, copies);
  for (std::uint16_t shard = 0; shard < shards; ++shard) {
    const Epoch epoch = make_epoch(1, ShardId(shard));
    Record record{.epoch = epoch, .tenure = Tenure(epoch.value), .slots = equal_share(shard, shards)};
    for (const NodeEntry* node : groups[shard]) {
      entries[node - entries.data()].shard = record.shard();
      record.in_sync.push_back(node->member());
    }
    if (std::ranges::count(groups[shard], AckAfter::kDisk, &NodeEntry::ack_after) == 0)
      record.ack_after = AckAfter::kMemory;
    learner_.learn(record);
    log_.chosen(record);
  }
  for (const NodeEntry& entry : entries) learner_.learn(entry);
  learner_.join(ClusterId(random_.nonzero()));
  learner_.learn(founding_roll(map_, 1, replicas));
  log_.add({.kind = EventKind::kCreate,
            .text = fmt::format("created cluster {} with {} shards of {} copies, on {} nodes",
                                hex_id(map_.cluster.value), shards, copies, entries.size()),
            .node = map_.id});
  return {{"cluster", hex_id(map_.cluster.value)},
          {"shards", shards},
          {"spares", entries.size() - shards * copies},
          {"warnings", placement_warnings(groups, Spread(entries, copies), copies)}};
}

}  // namespace quorate::cluster
