#include "cluster/admin/fleet.h"

#include <fmt/format.h>

#include <numeric>

#include "cluster/healing/resharding.h"
#include "cluster/state/dead_shards.h"

namespace quorate::cluster {
namespace {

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

// A rough check, from what the nodes gossip. It takes a shard's data to be spread evenly over its slots.
void require_room(const Map& map, std::span<const Transfer> transfers) {
  const auto vitals_of = [&](const Record& record) {
    const NodeEntry* primary = record.retired() ? nullptr : map.node(record.primary().node);
    return primary ? primary->vitals : Vitals();
  };
  std::map<ShardId, double> growth;
  for (const Transfer& transfer : transfers) {
    const Record& source = *map.record(transfer.from);
    const double bytes = static_cast<double>(vitals_of(source).data_bytes) * transfer.slots.size() /
                         std::max<std::size_t>(source.slots.size(), 1);
    growth[transfer.from] -= bytes;
    growth[transfer.to] += bytes;
  }
  std::uint64_t least_of_spares = 0;
  for (const NodeEntry& node : map.nodes()) {
    if (node.staying() && !node.shard && node.vitals.maxmemory != 0 &&
        (least_of_spares == 0 || node.vitals.maxmemory < least_of_spares))
      least_of_spares = node.vitals.maxmemory;
  }
  for (const auto& [shard, bytes] : growth) {
    const Vitals vitals =
        map.record(shard) ? vitals_of(*map.record(shard)) : Vitals{.maxmemory = least_of_spares};
    const double after = static_cast<double>(vitals.data_bytes) + bytes;
    if (bytes <= 0 || vitals.maxmemory == 0 || after <= static_cast<double>(vitals.maxmemory)) continue;
    throw Refused(fmt::format(
        "the data does not fit: shard {} would hold about {:.0f} MB, and its maxmemory is {:.0f} MB. "
        "Use quorate reshard, which measures each slot, or add \"force\": true",
        shard.value, after / 1e6, static_cast<double>(vitals.maxmemory) / 1e6));
  }
}

}  // namespace

Json FleetVerbs::forget(const Json& request) {
  const NodeEntry& node = named_node(map_, request.at("node"));
  if (node.alive()) throw Refused(fmt::format("{} is not FAIL; drain it and stop it first", node.name()));
  if (const Record* record = record_that_needs(map_, node)) {
    throw Refused(fmt::format("{} {} shard {}, and may hold its only data; see quorate recover", node.name(),
                              record->find(node.id) ? "is still in sync in" : "is still needed by",
                              record->shard().value));
  }
  forgetter_.forget(node, ", as an operator asked");
  return {{"forgotten", node.id.hex()}};
}

Json FleetVerbs::reshard(const Json& request) {
  const std::size_t shards = whole_number(request, "shards", 1, kMaxNodes);
  const auto nodes = static_cast<std::size_t>(std::ranges::count_if(map_.nodes(), &NodeEntry::staying));
  const auto present = static_cast<std::size_t>(std::ranges::distance(map_.active_records()));
  if (shards > present && shards * map_.copies() > nodes) {
    throw Refused(
        fmt::format("{} shards of {} copies need {} live nodes, and there are {}; join more as spares",
                    shards, map_.copies(), shards * map_.copies(), nodes));
  }
  Goal goal{.shares = share_out(map_, shards, parse_weights(request))};
  if (goal.shares.back().shard.value >= kMaxShards)
    throw Refused("this cluster has used all its shard numbers");

  Json plan = {
      {"shards", shards}, {"form", Json::array()}, {"retire", Json::array()}, {"moves", Json::array()}};
  for (const Goal::Share& share : goal.shares) {
    if (!map_.record(share.shard)) plan["form"].push_back(share.shard.value);
  }
  for (const Record& record : map_.active_records() | std::views::drop(shards))
    plan["retire"].push_back(record.shard().value);
  std::size_t moved = 0;
  const std::vector<Transfer> transfers = transfers_to(map_, goal.shares);
  for (const Transfer& transfer : transfers) {
    plan["moves"].push_back(
        {{"from", transfer.from.value}, {"to", transfer.to.value}, {"slots", json_of(transfer.slots)}});
    moved += transfer.slots.size();
  }
  plan["slots_moved"] = moved;
  plan["started"] = request.value("confirm", false);
  if (!plan["started"]) return plan;
  if (!request.value("force", false)) require_room(map_, transfers);

  // The random low bits order two requests that were made at once on different nodes.
  goal.version = (((map_.goal().version >> 24) + 1) << 24) + random_.below(1 << 24);
  log_.add(
      {.kind = EventKind::kMove,
       .text = fmt::format("resharding from {} to {} shards, which moves {} slots", present, shards, moved),
       .node = map_.id});
  learner_.learn(goal);
  outbox_.broadcast(goal);
  return plan;
}

}  // namespace quorate::cluster
