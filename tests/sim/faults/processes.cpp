// Faults in processes, their power and their clocks.
#include "sim/faults/ailments.h"
#include "sim/faults/faults.h"

namespace quorate::sim {
namespace {

// A node that says it is needed may wait for ever, so it gets SIGINT. Any other must stop by itself.
void interrupt_once_needed(World& world, Process& process) {
  if (!process.alive()) return;
  const cluster::Map& map = process.agent().map();
  const cluster::NodeEntry* own = map.node(world.machine(process.number()).folder.id);
  if (own && std::ranges::count(own->vitals.problems, "needed", &cluster::Vitals::Problem::kind) > 0)
    return process.stop(false);
  world.stage.after(100ms, [&] { interrupt_once_needed(world, process); });
}

}  // namespace

using Part = Process::Part;

void Faults::restart_after(NodeNumber node, Duration delay) {
  undo_after(stage_.random.between(delay * 3 / 4, delay), [this, node] { world_.start(node); });
}

void Faults::kill(const Nodes& victims, Duration lasting) {
  for (const NodeNumber node : victims) {
    world_.kill(node);
    restart_after(node, lasting);
  }
}

void Faults::kill_during_disk_work(const Nodes& victims, Duration lasting) {
  const bool power = stage_.random.chance(0.3);
  for_processes({stage_.pick(victims)}, [&](Process& process) {
    const Nodes victim{process.number()};
    process.interrupt_disk_work(static_cast<unsigned>(stage_.random.below(12)), [=, this] {
      stage_.trace(Detail::kSteps, victim[0], "* is interrupted in its disk work");
      if (power) world_.cut_power(victim[0]);
      kill(victim, lasting);
    });
    undo_after(20s, [&process] { process.spare_disk_work(); });
  });
}

// Lives so short that some end before they have saved anything, and more of them than any list remembers.
void Faults::crash_loop(const Nodes& victims, Duration /*lasting*/) {
  const Duration longest = stage_.any_scale(20ms, 2s);
  Duration delay{};
  for (std::uint64_t lives = 2 + stage_.random.below(8); lives > 0; --lives) {
    stage_.after(delay, [=, this] {
      if (running_) kill(victims, 1ms);
    });
    delay += stage_.any_scale(2ms, longest);
  }
}

void Faults::start_once_stopped(NodeNumber node) {
  const Process* process = world_.process(node);
  if (process != nullptr && process->stopping()) {
    return stage_.after(20ms, [this, node] { start_once_stopped(node); });
  }
  world_.start(node);
}

void Faults::terminate(const Nodes& victims, Duration lasting) {
  note("SIGTERM stops", victims, lasting);
  const bool leave_first = stage_.random.chance(0.8);
  for_processes(victims, [&](Process& process) {
    if (process.stopping()) return;
    process.stop(leave_first);
    stage_.after(world_.plan.cluster.timing.leave_limit,
                 [this, &process] { interrupt_once_needed(world_, process); });
    undo_after(lasting, [this, node = process.number()] { start_once_stopped(node); });
  });
}

// Machines never die quite together.
void Faults::cut_power(const Nodes& victims, Duration lasting) {
  const bool rings_left = stage_.random.chance(0.3);
  const Duration spread = stage_.any_scale(10us, 2s);
  for (const NodeNumber node : victims) {
    stage_.after(node == victims[0] ? 0us : stage_.random.between(0us, spread), [=, this] {
      if (!running_) return;
      world_.cut_power(node, rings_left);
      restart_after(node, lasting);
    });
  }
}

void Faults::readdress(const Nodes& victims, Duration lasting) {
  kill(victims, lasting);
  for (const NodeNumber node : victims) world_.change_address(node);
}

void Faults::pause(const Nodes& victims, Duration lasting) {
  constexpr std::array kNames{"pause the data thread of", "pause the bus thread of", "hang the disk of",
                              "hang the log of", "pause"};
  const Part part =
      stage_.pick(std::array{Part::kAll, Part::kAll, Part::kAll, Part::kData, Part::kBus, Part::kDisk});
  note(kNames[static_cast<int>(part)], victims, lasting);
  for_processes(victims, [&](Process& process) {
    process.pause(part);
    hide_for(lasting, [&process, part] { process.resume(part); });
  });
}

void Faults::sicken(const Nodes& victims, Duration lasting) {
  const Ailment sickness = stage_.pick(ailments());
  note(fmt::format("inflict {} on", sickness.name).c_str(), victims, 2 * lasting);
  undo_after(2 * lasting, sickness.inflict(world_, victims));
}

void Faults::starve(const Nodes& victims, Duration lasting) {
  note("starve the CPU of", victims, lasting);
  const Duration lag = stage_.any_scale(2ms, 600ms);
  for_processes(victims, [&](Process& process) {
    process.set_lag(lag);
    undo_after(lasting, [this, &process] { process.set_lag(world_.plan.thread_lag); });
  });
}

void Faults::skew_clock(const Nodes& victims, Duration lasting) {
  note("skew the clock of", victims, lasting);
  for_processes(victims, [&](Process& process) {
    if (stage_.random.chance(0.3)) return process.jump_clock(stage_.any_scale(10ms, 3600s));
    process.set_clock_rate(stage_.pick(std::array{10, 50, 90, 110, 200, 500}));
    undo_after(lasting, [&process] { process.set_clock_rate(100); });
  });
}

}  // namespace quorate::sim
