// Planned work, which races the other faults.
#include "sim/faults/faults.h"

namespace quorate::sim {

void Faults::hand_over(const Nodes& /*victims*/, Duration /*lasting*/) {
  const Nodes members = world_.members(any_shard());
  do {
    for_processes({stage_.pick(members)}, [](Process& process) { process.request("FAILOVER", "", nullptr); });
  } while (stage_.random.chance(0.3));
}

void Faults::drain(const Nodes& victims, Duration lasting) {
  const NodeNumber node = victims.front();
  for_processes({node}, [&](Process& process) {
    const std::string target = fmt::format(R"({{"node": "{}")", world_.machine(node).folder.id.hex());
    process.request("DRAIN", target + "}", [=, this, &process](const cluster::Answer&) {
      undo_after(running_ ? lasting : 1ms,
                 [&process, target] { process.request("DRAIN", target + R"(, "undo": true})", nullptr); });
    });
  });
}

// Refused unless the node is FAIL and in no record. One that was only away must find its way back in.
void Faults::forget(const Nodes& victims, Duration lasting) {
  const NodeNumber node = victims.front();
  kill({node}, lasting);
  stage_.after(stage_.random.between(0us, lasting), [this, node] {
    if (!running_) return;
    for_processes({stage_.pick(world_.all())}, [&](Process& process) {
      process.request("FORGET", fmt::format(R"({{"node": "{}"}})", world_.machine(node).folder.id.hex()),
                      nullptr);
    });
  });
}

void Faults::change_ack_after(const Nodes& victims, Duration lasting) {
  using enum replication::AckAfter;
  const Nodes nodes = stage_.random.chance(0.7) ? world_.all() : victims;
  note("change ack-after at", nodes, lasting);
  const replication::AckAfter usual = world_.plan.replication.ack_after;
  for (const NodeNumber node : nodes) {
    world_.ask_for(node, usual == kDisk ? kMemory : kDisk);
    undo_after(lasting, [=, this] { world_.ask_for(node, usual); });
  }
}

void Faults::reshard(const Nodes& victims, Duration /*lasting*/) {
  const std::uint64_t most = world_.size() / (world_.plan.replicas + 1);
  const std::uint64_t shards = most - stage_.random.below(std::min<std::uint64_t>(most, 3));
  for_processes({victims.front()}, [&](Process& process) {
    process.request("RESHARD", fmt::format(R"({{"shards": {}, "confirm": true}})", shards), nullptr);
  });
}

}  // namespace quorate::sim
