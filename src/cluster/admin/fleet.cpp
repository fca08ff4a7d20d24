// DRAIN, FORGET and RESHARD: changes to the fleet, which the nodes and the steward then carry out.
#include <fmt/format.h>

#include <numeric>

#include "cluster/admin/verbs.h"
#include "cluster/healing/forgetting.h"
#include "cluster/healing/resharding.h"

namespace quorate::cluster {
namespace {

Group drained_nodes(const Map& map, const Json& request) {
  if (request.count("node") + request.count("host") + request.count("rack") != 1)
    throw Refused("give one of \"node\", \"host\" and \"rack\"");
  if (request.contains("node")) return {&named_node(map, request["node"])};
  const bool by_host = request.contains("host");
  const std::string label = request[by_host ? "host" : "rack"];
  Group nodes;
  for (const NodeEntry& entry : map.nodes()) {
    if ((by_host ? entry.host : entry.rack) == label) nodes.push_back(&entry);
  }
  if (nodes.empty())
    throw Refused(fmt::format("no node is on {} '{:.300}'", by_host ? "host" : "rack", label));
  return nodes;
}

// Every slot weighs something, so that empty ones are shared out too.
std::vector<double> parse_weights(const Json& request) {
  if (!request.contains("weights")) return std::vector<double>(kSlotCount, 1);
  auto weights = request["weights"].get<std::vector<double>>();
  if (weights.size() != kSlotCount ||
      std::ranges::any_of(weights, [](double weight) { return !(weight >= 0 && weight < 1e30); })) {
    throw Refused("\"weights\" must list 16384 numbers, none negative");
  }
  const double total = std::reduce(weights.begin(), weights.end());
  for (double& weight : weights) weight += total > 0 ? total / kSlotCount / 100 : 1;
  return weights;
}

}  // namespace

Json drain_nodes(Context& context, const Json& request) {
  const Map& map = context.map;
  const bool undo = request.value("undo", false);
  const Group nodes = drained_nodes(map, request);
  const auto others = std::ranges::count_if(map.nodes(), [&](const NodeEntry& entry) {
    return entry.staying() && std::ranges::find(nodes, &entry) == nodes.end();
  });
  const std::size_t needed = std::ranges::distance(map.active_records()) * map.min_copies();
  if (!undo && static_cast<std::size_t>(others) < needed) {
    throw Refused(
        fmt::format("that would leave {} nodes, and the shards need {} to take writes", others, needed));
  }

  std::vector<NodeId> all;
  std::vector<NodeId> remaining;
  for (const NodeEntry* node : nodes) {
    all.push_back(node->id);
    if (!node->alive()) continue;
    if (node->draining == undo) context.send(node->id, Drain{node->run, undo});
    const bool seated =
        map.roll().seat_of(node->id) && others >= 3;  // A roll keeps three seats if it has them.
    if (node->draining == undo || (!undo && (map.recorded(node->id) || seated)))
      remaining.push_back(node->id);
  }
  return {{"nodes", json_of(all)}, {"remaining", json_of(remaining)}, {"done", remaining.empty()}};
}

Json forget_node(Context& context, const Json& request) {
  const NodeEntry& node = named_node(context.map, request.at("node"));
  if (node.alive()) throw Refused(fmt::format("{} is not FAIL; drain it and stop it first", node.name()));
  if (const Record* record = context.map.recorded(node.id)) {
    throw Refused(
        fmt::format("{} is still in sync in shard {}, and may hold its only data; see quorate recover",
                    node.name(), record->shard().value));
  }
  forget(context, node, ", as an operator asked");
  return {{"forgotten", node.id.hex()}};
}

Json reshard(Context& context, const Json& request) {
  Map& map = context.map;
  const std::size_t shards = whole_number(request, "shards", 1, kMaxNodes);
  const auto nodes = static_cast<std::size_t>(std::ranges::count_if(map.nodes(), &NodeEntry::staying));
  const auto present = static_cast<std::size_t>(std::ranges::distance(map.active_records()));
  if (shards > present && shards * map.copies() > nodes) {
    throw Refused(
        fmt::format("{} shards of {} copies need {} live nodes, and there are {}; join more as spares",
                    shards, map.copies(), shards * map.copies(), nodes));
  }
  Goal goal{.shares = share_out(map, shards, parse_weights(request))};
  if (goal.shares.back().shard.value >= kMaxShards)
    throw Refused("this cluster has used all its shard numbers");

  Json plan = {
      {"shards", shards}, {"form", Json::array()}, {"retire", Json::array()}, {"moves", Json::array()}};
  for (const Goal::Share& share : goal.shares) {
    if (!map.record(share.shard)) plan["form"].push_back(share.shard.value);
  }
  for (const Record& record : map.active_records() | std::views::drop(shards))
    plan["retire"].push_back(record.shard().value);
  std::size_t moved = 0;
  for (const Transfer& transfer : transfers_to(map, goal.shares)) {
    plan["moves"].push_back(
        {{"from", transfer.from.value}, {"to", transfer.to.value}, {"slots", json_of(transfer.slots)}});
    moved += transfer.slots.size();
  }
  plan["slots_moved"] = moved;
  plan["started"] = request.value("confirm", false);
  if (!plan["started"]) return plan;

  // The random low bits order two requests that were made at once on different nodes.
  goal.version = (((map.goal().version >> 24) + 1) << 24) + context.random.below(1 << 24);
  context.log(
      {.kind = "move",
       .text = fmt::format("resharding from {} to {} shards, which moves {} slots", present, shards, moved),
       .node = context.id});
  map.merge(goal);
  context.broadcast(goal);
  return plan;
}

}  // namespace quorate::cluster
