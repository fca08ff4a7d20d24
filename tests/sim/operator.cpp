#include "sim/operator.h"

#include <nlohmann/json.hpp>

#include "sim/health.h"
#include "sim/loggers.h"

namespace quorate::sim {

using nlohmann::json;

cluster::Answer ask(World& world, NodeNumber node, const std::string& verb, const std::string& json) {
  const auto answer = std::make_shared<std::optional<cluster::Answer>>();
  world.process(node)->request(verb, json, [answer](const cluster::Answer& given) { *answer = given; });
  if (!world.run_until([&] { return answer->has_value(); }, 15s, 100us)) throw Violation{"no answer", verb};
  return **answer;
}

std::string request_to_create(World& world) {
  world.run_for(20 * world.plan.sync_time);
  json nodes = json::array();
  for (const NodeNumber node : world.all()) {
    world.process(node)->request("NODE", "",
                                 [&](const auto& answer) { nodes.push_back(json::parse(answer.text)); });
  }
  if (!world.run_until([&] { return nodes.size() == world.size(); }, 1s))
    throw Violation{"no answer", "NODE"};
  return json{{"replicas", world.plan.replicas}, {"shards", world.plan.shards}, {"nodes", nodes}}.dump();
}

void create_cluster(World& world) {
  const std::string request = request_to_create(world);
  const auto creator = static_cast<NodeNumber>(world.stage.random.below(world.size()));
  const cluster::Answer answer = ask(world, creator, "CREATE", request);
  if (!answer.ok) throw Violation{"creation is refused", answer.text};
  if (!world.run_until([&] { return !weakness(world); }, 10s)) {
    const Violation amiss = *weakness(world);
    throw Violation{"after creation, " + amiss.kind, amiss.detail};
  }
}

bool lead_seeds_back(World& world) {
  const Nodes formed = world.nodes([&](NodeNumber node) {
    return world.process(node) != nullptr && world.process(node)->agent().map().formed();
  });
  if (formed.empty() || formed.front() < World::kSeeds) return false;
  world.kill(0);
  world.add_seed(0, formed.front());
  world.start(0);
  return true;
}

std::vector<std::string> ids_of(const World& world, const Nodes& nodes) {
  std::vector<std::string> ids;
  for (const auto& [id, node] : world.numbers()) {
    if (std::ranges::count(nodes, node) > 0) ids.push_back(id.hex());
  }
  return ids;
}

std::vector<std::string> unused_ids(const World& world) {
  std::vector<std::string> ids;
  for (const auto& [id, node] : world.numbers()) {
    if (world.process(node) == nullptr || world.machine(node).folder.id != id) ids.push_back(id.hex());
  }
  return ids;
}

bool recover(World& world, NodeNumber node, const Nodes& gone) {
  json request{{"all", true}, {"gone", unused_ids(world)}};
  for (const std::string& id : ids_of(world, gone)) request["gone"].push_back(id);
  const cluster::Answer answer = ask(world, node, "RECOVER", request.dump());
  if (!answer.ok) return false;
  const json report = json::parse(answer.text);
  const bool roll_lost = report["roll_lost"];
  if (!roll_lost && report["shards"].empty()) return false;
  request["confirm"] = report["token"];
  if (!ask(world, node, "RECOVER", request.dump()).ok) return false;
  world.history.accept_loss({}, true);  // Whatever it keeps, a recovery may have copies set data aside.
  if (roll_lost) return true;
  for (const json& shard : report["shards"]) {
    if (shard["choice"].is_null()) continue;
    const auto found = world.records.newest().find(ShardId(shard["shard"].get<std::uint16_t>()));
    if (found == world.records.newest().end()) continue;  // It has retired, unbeknown to that node.
    const cluster::Record& record = found->second;
    const auto damaged = [&](const cluster::Member& member) {
      return world.records.copy(member.copy).damaged;
    };
    const bool lays =
        record.logger && shard["log_of"] == record.logger->node.hex() && !damaged(*record.logger);
    world.history.accept_loss(
        record.incoming ? record.slots | record.incoming->slots : record.slots,
        std::ranges::none_of(record.in_sync, damaged) || logger_keeps_every_write(world, record),
        lays ? record.anchor : std::nullopt);
  }
  return true;
}

}  // namespace quorate::sim
