#include "sim/faults/noise.h"

namespace quorate::sim {
namespace {

Network::ImpairmentId delay_host(World& world, NodeNumber host, Duration by) {
  return world.network.impair({host}, world.all(), {.loss = 0, .delay = by / 2, .least_delay = by / 2}, true);
}

void keep_lagging(World& world, Random& random, NodeNumber host) {
  Stage& stage = world.stage;
  stage.after(random.between(0ms, 2s), [&world, &stage, host, &random] {
    const auto id = delay_host(world, host, Stage::any_scale(random, 15ms, 68ms));
    stage.after(random.between(100ms, 500ms), [&world, id, host, &random] {
      world.network.mend(id);
      keep_lagging(world, random, host);
    });
  });
}

void keep_stalling(Stage& stage, Random& random, Process& process, Process::Part part, Duration shortest,
                   Duration longest, Duration gap) {
  stage.after(random.between(0ms, 2 * gap), [=, &stage, &process, &random] {
    process.pause(part);
    stage.after(Stage::any_scale(random, shortest, longest), [=, &stage, &process, &random] {
      process.resume(part);
      keep_stalling(stage, random, process, part, shortest, longest, gap);
    });
  });
}

void keep_crowding(Stage& stage, Random& random, Cores& cores) {
  const Task end = cores.add_busy_loops(static_cast<unsigned>(random.below(61)));
  stage.after(random.between(100ms, 2s), [&stage, &cores, end, &random] {
    end();
    keep_crowding(stage, random, cores);
  });
}

}  // namespace

void swell_now_and_then(World& world, Random& random) {
  Stage& stage = world.stage;
  const Duration by = Stage::any_scale(random, 3ms, 40ms);
  const auto id = delay_host(world, world.all()[random.below(world.all().size())], by);
  stage.after(Stage::any_scale(random, 50ms, 800ms), [&world, id] { world.network.mend(id); });
  stage.after(random.between(0ms, 100ms), [&world, &random] { swell_now_and_then(world, random); });
}

void lag_now_and_then(World& world, Random& random) {
  for (const NodeNumber host : world.all()) keep_lagging(world, random, host);
}

void crowd_now_and_then(World& world, Random& random) {
  keep_crowding(world.stage, random, world.share_cores(world.all(), 4));
}

void stall_now_and_then(World& world, Random& random, Process::Part part, Duration shortest, Duration gap) {
  for (const NodeNumber node : world.all())
    keep_stalling(world.stage, random, *world.process(node), part, shortest, 500ms, gap);
}

void hiccup_now_and_then(World& world, Random& random) {
  for (const NodeNumber node : world.all())
    keep_stalling(world.stage, random, *world.process(node), Process::Part::kData, 2ms, 25ms, 150ms);
}

}  // namespace quorate::sim
