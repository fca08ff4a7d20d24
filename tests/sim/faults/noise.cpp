#include "sim/faults/noise.h"

namespace quorate::sim {
namespace {

Network::ImpairmentId delay_host(World& world, NodeNumber host, Duration by) {
  return world.network.impair({host}, world.all(), {.loss = 0, .delay = by / 2, .least_delay = by / 2}, true);
}

void keep_lagging(World& world, NodeNumber host) {
  Stage& stage = world.stage;
  stage.after(stage.random.between(0ms, 2s), [&world, &stage, host] {
    const auto id = delay_host(world, host, stage.any_scale(15ms, 68ms));
    stage.after(stage.random.between(100ms, 500ms), [&world, id, host] {
      world.network.mend(id);
      keep_lagging(world, host);
    });
  });
}

void keep_stalling(Stage& stage, Process& process, Process::Part part, Duration shortest, Duration gap) {
  stage.after(stage.random.between(0ms, 2 * gap), [=, &stage, &process] {
    process.pause(part);
    stage.after(stage.any_scale(shortest, 500ms), [=, &stage, &process] {
      process.resume(part);
      keep_stalling(stage, process, part, shortest, gap);
    });
  });
}

void keep_crowding(Stage& stage, Cores& cores) {
  const Task end = cores.add_busy_loops(static_cast<unsigned>(stage.random.below(61)));
  stage.after(stage.random.between(100ms, 2s), [&stage, &cores, end] {
    end();
    keep_crowding(stage, cores);
  });
}

}  // namespace

void swell_now_and_then(World& world) {
  Stage& stage = world.stage;
  const Duration by = stage.any_scale(3ms, 40ms);
  const auto id = delay_host(world, stage.pick(world.all()), by);
  stage.after(stage.any_scale(50ms, 800ms), [&world, id] { world.network.mend(id); });
  stage.after(stage.random.between(0ms, 100ms), [&world] { swell_now_and_then(world); });
}

void lag_now_and_then(World& world) {
  for (const NodeNumber host : world.all()) keep_lagging(world, host);
}

void crowd_now_and_then(World& world) { keep_crowding(world.stage, world.share_cores(world.all(), 4)); }

void stall_now_and_then(World& world, Process::Part part, Duration shortest, Duration gap) {
  for (const NodeNumber node : world.all())
    keep_stalling(world.stage, *world.process(node), part, shortest, gap);
}

}  // namespace quorate::sim
