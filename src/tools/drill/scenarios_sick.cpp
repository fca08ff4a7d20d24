// Machines that work, but badly. The cluster must route around each, name it, and take it back when it is
// well.
#include <algorithm>

#include "os/clock.h"
#include "tools/drill/latency_meter.h"
#include "tools/drill/scenario.h"

namespace quorate::drill {
namespace {

using Obstacle = std::optional<std::string>;

constexpr Duration kCalmLasts = 4s;  // The nodes take about as long to learn what is usual.
constexpr Duration kSicknessLasts = 2500ms;
constexpr Duration kTimeToRouteAround = 500ms;

struct Ailment {
  const char* name;
  std::function<void(Fleet&, std::size_t node)> inflict;
  bool mild = false;  // It may do so little harm that the node is rightly left in place.
};

// To all that the node sends to other nodes, and all that it receives from them.
auto both_ways(Damage damage) {
  return [damage](Fleet& fleet, std::size_t node) mutable {
    damage.from = {node};
    damage.to = fleet.all() - damage.from;
    fleet.damage(damage, {node});
    std::swap(damage.from, damage.to);
    fleet.damage(damage, {});
  };
}

auto delay(Duration by) {
  return [by](Fleet& fleet, std::size_t node) {
    fleet.damage({.from = {node}, .to = fleet.all() - Nodes{node}, .delay = by}, {node});
  };
}

const std::vector<Ailment>& ailments() {
  static const std::vector<Ailment> kAilments{
      {"loss-1", both_ways({.loss = 0.01}), true},
      {"loss-5", both_ways({.loss = 0.05}), true},
      {"loss-20", both_ways({.loss = 0.2})},
      {"delay-20", delay(20ms), true},
      {"delay-200", delay(200ms)},
      {"cap", both_ways({.bytes_per_second = 50'000})},
      {"flap", both_ways({.loss = 1, .flap = 300ms})},
      {"mtu-hole", both_ways({.loss = 1, .larger_than = 1450})},
      {"blocked-tcp", both_ways({.loss = 1, .streams_only = true})},
      {"stutter", [](Fleet& fleet, std::size_t node) { fleet.stutter(node, 80ms, 20ms); }},
      {"slow-disk", [](Fleet& fleet, std::size_t node) { fleet.slow_disks({node}, 50ms); }},
      {"silence", both_ways({.loss = 1})},
  };
  return kAilments;
}

double millis(Duration duration) { return check::seconds(duration) * 1000; }

// What STATUS says is wrong with the node, or nothing.
Obstacle diagnosis(Drill& drill, std::size_t witness, const tools::Json& id) {
  for (const tools::Json& problem : drill.inspector.status(witness, "problems")) {
    if (problem.at("node") == id) return problem.at("text");
  }
  return std::nullopt;
}

void treat(Drill& drill, const Ailment& ailment, bool primary) {
  const View::Shard shard = drill.any_shard();
  const std::size_t sick = primary ? shard.primary() : drill.any_of(shard.replicas());
  const Nodes well = shard.members() - Nodes{sick};
  const tools::Json id = drill.inspector.ask(sick, "NODE").value().at("id");
  const LatencyMeter meter({drill.fleet.addresses().at(*well.begin())}, drill.fleet.access(),
                           shard.slots.ranges().front().first);
  const Instant start = os::now();
  drill.hold(kCalmLasts);
  drill.inspector.collect_events(well);

  ailment.inflict(drill.fleet, sick);
  const Instant fell = os::now();
  Instant left = kNever;  // When the node was first seen out of the in-sync set.
  unsigned returns = 0;
  for (bool was_in = true; os::now() < fell + kSicknessLasts; drill.hold(10ms)) {
    const std::optional<View> view = drill.inspector.view(*well.begin());
    if (!view) continue;
    const bool in =
        std::ranges::find(view->shards, shard.number, &View::Shard::number)->members().contains(sick);
    if (!in) left = std::min(left, os::now());
    returns += !std::exchange(was_in, in) && in;
  }
  const Instant end = os::now();
  drill.timeline.note(
      "{}: {}, and returned {} times while sick. p99 was {:.1f} ms before, and {:.1f} ms from {} ms on; the "
      "longest wait was {:.0f} ms",
      ailment.name, left == kNever ? "it stayed" : fmt::format("it left after {} ms", to_millis(left - fell)),
      returns, millis(meter.between(start + kCalmLasts / 5, fell - 10ms).p99),
      millis(meter.between(fell + kTimeToRouteAround, end).p99), to_millis(kTimeToRouteAround),
      millis(meter.between(fell - 10ms, end).worst));
  if (!ailment.mild) {
    drill.expect("sick machines", "STATUS to name the node", kPromotionLimit, [&]() -> Obstacle {
      return diagnosis(drill, *well.begin(), id) ? Obstacle() : "it does not";
    });
    drill.expect_writes();
  }
  if (const Obstacle text = diagnosis(drill, *well.begin(), id)) drill.timeline.note("  STATUS: {}", *text);

  const Instant cured = os::now();
  drill.heal();
  drill.timeline.note("the longest wait during its return was {:.0f} ms",
                      millis(meter.between(cured, os::now()).worst));
}

void treat_all(Drill& drill, bool primary) {
  const std::vector<std::string>& wanted = drill.options.ailments;
  for (const Ailment& ailment : ailments()) {
    if (primary && ailment.name == std::string_view("silence"))
      continue;  // That is a failure, and no sickness.
    if (wanted.empty() || std::ranges::count(wanted, ailment.name) > 0) treat(drill, ailment, primary);
  }
}

}  // namespace

std::vector<std::string> ailment_names() {
  std::vector<std::string> names;
  for (const Ailment& ailment : ailments()) names.emplace_back(ailment.name);
  return names;
}

Scenarios sick_scenarios() {
  constexpr int kNeeds = Scenario::kNetwork | Scenario::kBadDisks;
  return {
      {"sick-replica", "make a replica slow in each of a dozen ways, and measure its shard's latency",
       [](Drill& drill) { treat_all(drill, false); }, kNeeds},
      {"sick-primary", "do the same to a primary", [](Drill& drill) { treat_all(drill, true); }, kNeeds},
  };
}

}  // namespace quorate::drill
