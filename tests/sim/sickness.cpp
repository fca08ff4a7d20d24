#include "sim/sickness.h"

#include <set>

#include "base/testing.h"
#include "sim/faults/ailments.h"
#include "sim/latency.h"

namespace quorate::sim {
namespace {

constexpr Duration kRecoveryLimit = 6s;
constexpr Duration kMeasureFor = 1s;

// By the manual's rule, and from the machines' true places. No other machine is sick.
bool can_do_without(const World& world, const Nodes& copies, NodeNumber sick) {
  std::set<unsigned> hosts;
  std::set<unsigned> racks;
  for (const NodeNumber node : copies) {
    if (node == sick) continue;
    hosts.insert(world.machine(node).host);
    racks.insert(world.machine(node).rack);
  }
  return hosts.size() > 1 && (racks.size() > 1 || racks.contains(world.machine(sick).rack));
}

}  // namespace

bool has_tiny_buffers(const Plan& plan) {
  const replication::Options& options = plan.replication;
  return plan.link_window < 8192 || plan.storage.ring_bytes <= 8192 || options.frame_bytes < 2048 ||
         options.unconfirmed_bytes < 8192 || options.backlog_bytes < 1 << 20;
}

bool suits_sickness(const Plan& plan) {
  const replication::Options& options = plan.replication;
  return plan.mix == Mix::kGeneral && plan.replicas >= 2 && plan.racks >= 3 && plan.latency <= 1ms &&
         plan.thread_lag <= 500us && plan.sync_time <= 2ms && options.timing.given.slow_margin <= 5ms &&
         options.timing.given.evict_after <= Timeouts().evict_after;
}

void demand_routing_around(World& world, Slot slot) {
  LatencyMeter meter(world, slot);
  world.run_for(world.plan.cluster.timing.examine_after_trouble);
  const Duration calm = meter.p99_over(2 * kMeasureFor);
  const Nodes copies = world.members(world.records.owner(slot)->shard());
  const NodeNumber sick = world.stage.pick(copies);
  if (!can_do_without(world, copies, sick)) return;

  const Ailment sickness = world.stage.pick(ailments());
  world.stage.trace(Detail::kSteps, sick, "* falls sick with {}", sickness.name);
  const Task cure = sickness.inflict(world, {sick});
  const Instant limit = world.stage.now() + kRecoveryLimit;
  const Duration bar = 2 * calm + world.plan.replication.timing.slow_margin;
  for (Duration p99; (p99 = meter.p99_over(kMeasureFor)) > bar;) {
    if (world.stage.now() < limit) continue;
    throw Violation{"latency does not recover", fmt::format("n{} has {}, and p99 is {} us against {}", sick,
                                                            sickness.name, p99.count(), calm.count())};
  }
  QUORATE_PROBE("sim: a sick machine was routed around");
  cure();
}

}  // namespace quorate::sim
