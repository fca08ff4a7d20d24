#include "sim/starvation.h"

#include <set>

#include "sim/clients.h"
#include "sim/operator.h"

namespace quorate::sim {

Recovered starve(const Starvation& setting, std::uint64_t seed, Detail detail) {
  World world({.seed = seed,
               .shards = setting.nodes / 3,
               .racks = 7,
               .nodes_per_host = (setting.nodes + 20) / 21,
               .keys_per_shard = 1,
               .command_gap = 20ms},
              detail);
  Clients clients(world);
  create_cluster(world);
  clients.start();
  world.run_for(2s);
  Cores& cores = world.share_cores(world.all(), setting.cores);
  world.run_for(2s);
  world.stage.trace(Detail::kSteps, kNobody, "* starvation begins; the cores were {}% busy",
                    100 * cores.take_totals().used / (2s * setting.cores));

  const auto before = world.records.newest();
  const Nodes killed = setting.kills_a_rack ? world.rack(0) : Nodes();
  const auto healthy = [&](const NodeId& id) { return std::ranges::count(killed, world.number_of(id)) == 0; };
  std::set<NodeId> failed;
  world.on_moment = [&](std::string_view moment, NodeNumber node) {
    if (moment != "fail") return;
    for (const cluster::NodeEntry& entry : world.process(node)->agent().map().nodes()) {
      if (!entry.alive() && healthy(entry.id)) failed.insert(entry.id);
    }
  };
  world.network.take_totals();

  Recovered result;
  cores.withhold(setting.withheld);
  world.run_for(setting.withheld);
  if (setting.loops_per_core > 0) {
    world.stage.after(5s, cores.add_busy_loops(setting.loops_per_core * setting.cores));
    world.run_for(setting.kills_a_rack ? 2s : 5s);
  }
  if (setting.kills_a_rack) world.lose(killed, Loss::kKill);
  const Instant since = world.stage.now();
  clients.await_writes(since, 10s, 5ms);
  result.outage = world.stage.now() - since;
  world.run_for(3s);

  for (const auto& [shard, record] : before) {
    for (const cluster::Member& member : record.in_sync)
      result.harmed += healthy(member.node) && world.records.ever_dropped(record, member.copy);
  }
  result.false_fails = static_cast<unsigned>(failed.size());
  result.datagrams = world.network.take_totals().datagrams;
  return result;
}

}  // namespace quorate::sim
