#include "sim/faults/ailments.h"

#include <algorithm>

#include "base/check.h"

namespace quorate::sim {
namespace {

auto on_network(Impairment harm, bool outward_only = false) {
  return [=](World& world, const Nodes& nodes) -> Task {
    const auto id = world.network.impair(nodes, world.all_but(nodes), harm, outward_only);
    return [&world, id] { world.network.mend(id); };
  };
}

void stop_and_go(World& world, Process& process, const std::shared_ptr<bool>& cured) {
  if (*cured || !process.alive()) return;
  process.pause(Process::Part::kAll);
  world.stage.after(80ms, [&process] { process.resume(Process::Part::kAll); });
  world.stage.after(100ms, [&world, &process, cured] { stop_and_go(world, process, cured); });
}

Task stutter(World& world, const Nodes& nodes) {
  const auto cured = std::make_shared<bool>();
  for (const NodeNumber node : nodes) {
    if (Process* process = world.process(node)) stop_and_go(world, *process, cured);
  }
  return [cured] { *cured = true; };
}

Task slow_disk(World& world, const Nodes& nodes) {
  const auto set = [&world, nodes](Duration sync_time) {
    for (const NodeNumber node : nodes) world.set_disk(node, DiskTrouble::kNone, sync_time);
  };
  set(40ms + 10 * world.plan.sync_time);
  return [&world, set] { set(world.plan.sync_time); };
}

}  // namespace

std::span<const Ailment> ailments() {
  static const std::vector<Ailment> kAilments{
      {"loss", on_network({.loss = 0.2})},
      {"delay", on_network({.loss = 0, .least_delay = 20ms}, true)},
      {"long-delay", on_network({.loss = 0, .least_delay = 200ms}, true)},
      {"cap", on_network({.loss = 0, .bytes_per_second = 20'000})},
      {"flapping", on_network({.flap = 300ms})},
      {"mtu-hole", on_network({.larger_than = 1400})},
      {"blocked-tcp", on_network({.packets = kLinkPackets})},
      {"stutter", stutter},
      {"slow-disk", slow_disk},
  };
  return kAilments;
}

const Ailment& ailment(std::string_view name) {
  const auto found = std::ranges::find_if(ailments(), [&](const Ailment& each) { return each.name == name; });
  QUORATE_CHECK(found != ailments().end());
  return *found;
}

}  // namespace quorate::sim
