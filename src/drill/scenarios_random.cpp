// Episodes of overlapping faults drawn from the seed. After each, the cluster must return to full strength.
#include <algorithm>
#include <csignal>

#include "drill/scenario.h"
#include "os/clock.h"

namespace quorate::drill {
namespace {

// What a fault does to a node's history decides what may be drawn with it. With one folder spoiled, the
// others of its shard and of the roll must keep running, or the cluster would be right to wait for an
// operator.
enum class Harm { kNone, kEndsRuns, kSpoilsFolder };

struct Fault {
  const char* name;
  unsigned weight;
  int needs;
  Harm harm;
  // Returns the nodes that it puts out of service, if the rest of the cluster is left in peace.
  std::optional<Nodes> (*apply)(Drill&, const Nodes& victims);
  bool one_victim = false;
};

using Lost = std::optional<Nodes>;

template <Folder kFolder>
Lost restart(Drill& drill, const Nodes& victims) {
  drill.fleet.kill(victims);
  drill.hold(drill.random.between(0ms, drill.random.chance(0.5) ? 0ms : 500ms));
  drill.fleet.start(victims, kFolder);
  return victims;
}

Lost kill(Drill& drill, const Nodes& victims) {
  drill.fleet.kill(victims);
  return victims;
}

Lost kill_all(Drill& drill, const Nodes&) {
  if (drill.random.chance(0.5)) return kill(drill, drill.fleet.all());
  while (!drill.fleet.awake().empty()) {  // As in a power cut, where machines never die quite together.
    drill.fleet.kill(drill.fleet.rack_of(drill.any_of(drill.fleet.awake())));
    drill.hold(drill.random.between(0ms, 60ms));
  }
  return drill.fleet.all();
}

Lost power_cut(Drill& drill, const Nodes& victims) {
  drill.fleet.cut_power(victims);
  return victims;
}

Lost terminate(Drill& drill, const Nodes& victims) {
  drill.fleet.stop(victims, SIGTERM);
  return victims;
}

Lost pause(Drill& drill, const Nodes& victims) {
  drill.fleet.pause(victims);
  return victims;
}

Lost partition(Drill& drill, const Nodes& victims) {
  drill.fleet.isolate(victims);
  return victims;
}

Lost one_way(Drill& drill, const Nodes& victims) {
  drill.random.chance(0.5) ? drill.fleet.mute(victims) : drill.fleet.deafen(victims);
  return victims;
}

Lost partial(Drill& drill, const Nodes& victims) {
  Nodes others = drill.fleet.all() - victims;
  std::erase_if(others, [&](std::size_t) { return drill.random.chance(0.5); });
  drill.fleet.cut(victims, others, drill.random.chance(0.3));
  drill.fleet.touch(others);
  return std::nullopt;
}

Lost flaky(Drill& drill, const Nodes&) {
  Random& random = drill.random;
  const Nodes all = drill.fleet.all();
  drill.fleet.damage({all, all, random.chance(0.5), random.fraction() * 0.3, random.fraction() * 0.5,
                      random.between(0ms, 20ms), random.between(0ms, 100ms)},
                     all);
  return std::nullopt;
}

Lost slow_disk(Drill& drill, const Nodes& victims) {
  const Nodes slow = drill.random.chance(0.3) ? drill.fleet.all() : victims;
  drill.fleet.slow_disks(slow, drill.random.between(20ms, 1s));
  drill.fleet.touch(slow);
  return std::nullopt;
}

Lost full_disk(Drill& drill, const Nodes& victims) {
  drill.fleet.fill_disks(victims);
  return victims;
}

Lost clock_step(Drill& drill, const Nodes& victims) {
  const Duration reach = drill.random.chance(0.5) ? Duration(5s) : 1h;
  drill.fleet.step_clocks(victims, drill.random.between(-reach, reach));
  return Nodes();
}

Lost ask_hand_over(Drill& drill, const Nodes&) {
  const Nodes heirs = drill.any_shard().replicas() & drill.fleet.awake();
  if (!heirs.empty()) hand_over(drill, drill.any_of(heirs));
  return Nodes();
}

Lost reshard(Drill& drill, const Nodes&) {
  const tools::LocalPlan& plan = drill.fleet.plan();
  const unsigned most = plan.nodes() / (plan.replicas + 1);
  const unsigned fewest = std::max(plan.shards, 2U) - 1;
  start_reshard(drill, fewest + drill.random.below(most - fewest + 1));
  return Nodes();
}

const std::vector<Fault> kFaults = {
    {"kill", 6, Scenario::kProcesses, Harm::kEndsRuns, kill},
    {"restart", 4, Scenario::kProcesses, Harm::kEndsRuns, restart<Folder::kSame>},
    {"older-folder", 2, Scenario::kProcesses, Harm::kSpoilsFolder, restart<Folder::kOlder>, true},
    {"corrupt-folder", 2, Scenario::kProcesses, Harm::kSpoilsFolder, restart<Folder::kCorrupt>, true},
    {"empty-folder", 2, Scenario::kProcesses, Harm::kSpoilsFolder, restart<Folder::kEmpty>, true},
    {"kill-all", 1, Scenario::kProcesses, Harm::kEndsRuns, kill_all},
    {"terminate", 2, Scenario::kProcesses, Harm::kEndsRuns, terminate},
    {"pause", 6, Scenario::kProcesses, Harm::kNone, pause},
    {"hand-over", 2, Scenario::kProcesses, Harm::kNone, ask_hand_over},
    {"reshard", 2, Scenario::kProcesses, Harm::kNone, reshard},
    {"partition", 4, Scenario::kNetwork, Harm::kNone, partition},
    {"one-way", 3, Scenario::kNetwork, Harm::kNone, one_way},
    {"partial", 3, Scenario::kNetwork, Harm::kNone, partial},
    {"flaky-network", 3, Scenario::kNetwork, Harm::kNone, flaky},
    {"slow-disk", 2, Scenario::kDisks, Harm::kNone, slow_disk},
    {"full-disk", 2, Scenario::kDisks, Harm::kNone, full_disk},
    {"power-cut", 2, Scenario::kDisks, Harm::kSpoilsFolder, power_cut, true},
    {"clock-step", 1, Scenario::kClocks, Harm::kNone, clock_step},
};

bool allowed(const Fault& fault, const std::vector<std::string>& names) {
  return names.empty() || std::ranges::count(names, fault.name) > 0;
}

const Fault* draw_fault(Drill& drill, const Fault* first) {
  std::vector<const Fault*> urn;
  for (const Fault& fault : kFaults) {
    if (!allowed(fault, drill.options.faults)) continue;
    if (first && fault.harm == Harm::kSpoilsFolder) continue;
    if (first && first->harm == Harm::kSpoilsFolder && fault.harm != Harm::kNone) continue;
    urn.insert(urn.end(), fault.weight, &fault);
  }
  return urn.empty() ? nullptr : urn[drill.random.below(urn.size())];
}

// Most faults of an episode fall on one shard, where they can combine.
Nodes draw_victims(Drill& drill, const View::Shard& focus, bool one) {
  switch (drill.random.below(one ? 6 : 8)) {
    case 0:
      return {drill.any_of(drill.fleet.all())};
    case 1:
      return {drill.any_of(drill.view().seats)};
    case 2:
    case 3:
      return {drill.any_of(focus.members())};
    case 4:
    case 5:
      return {drill.serving(focus)};
    case 6:
      return drill.fleet.rack_of(drill.serving(focus));
    default:
      return {drill.serving(focus), drill.any_of(focus.members()), drill.any_of(drill.fleet.all())};
  }
}

// Lands the next fault in an election, in the renewal that follows one, in a catch-up, or just anywhere.
void await_bad_moment(Drill& drill, const View::Shard& focus) {
  const std::uint64_t choice = drill.random.below(6);
  if (choice < 3) {
    constexpr const char* kKinds[] = {"suspect", "stand", "take-over"};
    drill.await_event(focus.members() & drill.fleet.awake(), kKinds[choice], 1500ms);
  } else if (choice == 3) {
    drill.hold(drill.random.between(0ms, 2s));
    drill.fleet.repair();
  }
  drill.hold(drill.random.between(0ms, choice < 3 ? 5ms : choice < 5 ? 300ms : 2s));
}

void play_episode(Drill& drill) {
  const View::Shard focus = drill.any_shard();
  const Fault* first = draw_fault(drill, nullptr);
  const Lost lost = first->apply(drill, draw_victims(drill, focus, first->one_victim));
  const std::uint64_t more = drill.random.below(drill.options.overlap);
  for (std::uint64_t i = 0; i < more; ++i) {
    await_bad_moment(drill, focus);
    if (const Fault* next = draw_fault(drill, first))
      next->apply(drill, draw_victims(drill, focus, next->one_victim));
  }
  if (more == 0 && lost && drill.view().survives(*lost)) drill.expect_writes();
  drill.hold(drill.random.between(0ms, drill.random.chance(0.8) ? 2s : 7s));
  drill.heal();
}

void play(Drill& drill) {
  const Instant end = os::now() + drill.options.duration;
  for (unsigned episode = 1; os::now() < end; ++episode) {
    drill.timeline.note("--- episode {}", episode);
    // Each episode has its own stream, so that how long one waited does not shift the draws of the next.
    drill.random = Random(Random(drill.options.seed)() ^ Random(episode)());
    play_episode(drill);
    if (drill.random.chance(0.3)) drill.fleet.back_up({drill.any_of(drill.fleet.all())});
    drill.hold(drill.random.between(0ms, 300ms));
  }
}

}  // namespace

std::vector<std::string> random_fault_names() {
  std::vector<std::string> names;
  for (const Fault& fault : kFaults) names.emplace_back(fault.name);
  return names;
}

Scenario random_scenario(const std::vector<std::string>& faults) {
  Scenario scenario{"random", "overlapping faults drawn from the seed, for the duration", play};
  for (const Fault& fault : kFaults) scenario.needs |= allowed(fault, faults) ? fault.needs : 0;
  return scenario;
}

}  // namespace quorate::drill
