// Machines that work, but badly. The cluster must route around each, name it, and take it back when it is
// well.
#include <algorithm>

#include "drill/latency_meter.h"
#include "drill/scenario.h"
#include "os/clock.h"

namespace quorate::drill {
namespace {

using Obstacle = std::optional<std::string>;

constexpr Duration kSicknessLasts = 2500ms;  // At least.
constexpr Duration kTimeToRouteAround = 500ms;
constexpr Duration kWatchAfterwards = 1s;

// The limits on a quiet machine. They rise with its noise, as the nodes' own do.
constexpr Duration kReplicaLeavesWithin = 500ms;
constexpr Duration kPrimaryLeavesWithin = 1s;
constexpr Duration kP99Afterwards = 25ms;
constexpr int kNoiseFactor = 8;

struct Ailment {
  const char* name;
  std::function<void(Fleet&, std::size_t node)> inflict;
  Duration extra_time = 0ms;  // To notice it, and to vote through it.
  // A mild ailment may stay where sound shards' writes often take so long, since it then adds little.
  Duration lost_in = Duration::max();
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
      {"loss-1", both_ways({.loss = 0.01}), 0ms, 0ms},
      {"loss-5", both_ways({.loss = 0.05}), 3s},
      {"loss-20", both_ways({.loss = 0.2}), 500ms},
      {"delay-20", delay(20ms), 500ms, 10ms},
      {"delay-200", delay(200ms), 500ms},
      {"cap", both_ways({.bytes_per_second = 50'000}), 500ms},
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

// Waits of writes that no sickness explains.
struct Noise {
  Duration usual{};  // The longest in a typical second.
  Duration worst{};
};

Noise noise_of(const LatencyMeter& meter, Instant from, Instant until) {
  std::vector<Duration> waits;
  for (; from < until; from += 1s) waits.push_back(meter.between(from, std::min(from + 1s, until)).worst);
  std::ranges::sort(waits);
  return {waits.at(waits.size() / 2), waits.back()};
}

class Treatment {
 public:
  Treatment(Drill& drill, const Ailment& ailment, bool primary)
      : drill_(drill),
        ailment_(ailment),
        primary_(primary),
        shard_(drill.any_shard()),
        sick_(primary ? shard_.primary() : drill.any_of(shard_.replicas())),
        witness_(*(shard_.members() - Nodes{sick_}).begin()),
        id_(drill.inspector.ask(sick_, "NODE").value().at("id")),
        meter_(meter_for(shard_)),
        control_(meter_for(sound_shard())) {}

  void play() {
    drill_.hold(drill_.options.calm);
    drill_.inspector.collect_events(shard_.members() - Nodes{sick_});
    ailment_.inflict(drill_.fleet, sick_);
    fell_ = os::now();
    watch();
    report();
    judge();
    const Instant cured = os::now();
    drill_.heal();
    drill_.timeline.note("the longest wait during its return was {:.0f} ms",
                         millis(meter_.between(cured, os::now()).worst));
  }

 private:
  const View::Shard& sound_shard() const {
    for (const View::Shard& shard : drill_.view().shards) {
      if (shard.number != shard_.number) return shard;
    }
    throw std::runtime_error("it needs a second shard to compare with");
  }

  LatencyMeter meter_for(const View::Shard& shard) const {
    return {
        {drill_.fleet.addresses().at(witness_)}, drill_.fleet.access(), shard.slots.ranges().front().first};
  }

  Noise noise() const {
    const Noise before = noise_of(meter_, start_, fell_ - 10ms);
    const Noise beside = noise_of(control_, start_, os::now());
    return {std::max(before.usual, beside.usual), std::max(before.worst, beside.worst)};
  }

  Duration time_allowed() const {
    return (primary_ ? kPrimaryLeavesWithin : kReplicaLeavesWithin) + ailment_.extra_time +
           kNoiseFactor * noise().worst;
  }

  // From then on the shard must be well again.
  Instant routed_around() const {
    return left_ == kNever ? fell_ + time_allowed() : left_ + kTimeToRouteAround;
  }

  void watch() {
    for (bool was_in = true;
         os::now() < fell_ + kSicknessLasts || os::now() < routed_around() + kWatchAfterwards;
         drill_.hold(10ms)) {
      const std::optional<View> view = drill_.inspector.view(witness_);
      if (!view) continue;
      const bool in =
          std::ranges::find(view->shards, shard_.number, &View::Shard::number)->members().contains(sick_);
      if (!in) left_ = std::min(left_, os::now());
      returns_ += !std::exchange(was_in, in) && in;
      if (os::now() > fell_ + kPromotionLimit) return;
    }
  }

  void report() const {
    drill_.timeline.note(
        "{}: {}, and returned {} times while sick. p99 was {:.1f} ms before, and {:.1f} ms from {} ms on; "
        "the "
        "longest wait was {:.0f} ms",
        ailment_.name,
        left_ == kNever ? "it stayed" : fmt::format("it left after {} ms", to_millis(left_ - fell_)),
        returns_, millis(meter_.between(start_, fell_ - 10ms).p99),
        millis(meter_.between(fell_ + kTimeToRouteAround, fell_ + kSicknessLasts).p99),
        to_millis(kTimeToRouteAround), millis(meter_.between(fell_ - 10ms, os::now()).worst));
    drill_.timeline.note("  sound shards' writes often took {:.0f} ms, and {:.0f} at worst",
                         millis(noise().usual), millis(noise().worst));
  }

  void judge() {
    const auto fail = [&](const std::string& what) {
      drill_.timeline.add({"sick machines", fmt::format("with {}, {}", ailment_.name, what)});
    };
    const bool must_leave = noise().usual < ailment_.lost_in;
    if (must_leave && left_ > fell_ + time_allowed())
      fail(fmt::format("the node was still in sync after {} ms", to_millis(time_allowed())));
    if (must_leave && returns_ > 0) fail("the node returned while it was sick");
    const Duration p99 = meter_.between(routed_around(), os::now() - 10ms).p99;
    const Duration limit = kP99Afterwards + kNoiseFactor * noise().worst;
    if (p99 > limit) fail(fmt::format("p99 stayed at {} ms, against {}", to_millis(p99), to_millis(limit)));
    if (must_leave && left_ != kNever && returns_ == 0) {
      drill_.expect("sick machines", "STATUS to name the node", kPromotionLimit, [&]() -> Obstacle {
        return diagnosis(drill_, witness_, id_) ? Obstacle() : "it does not";
      });
    }
    drill_.expect_writes();
    if (const Obstacle text = diagnosis(drill_, witness_, id_)) drill_.timeline.note("  STATUS: {}", *text);
  }

  Drill& drill_;
  const Ailment& ailment_;
  const bool primary_;
  const View::Shard shard_;
  const std::size_t sick_;
  const std::size_t witness_;
  const tools::Json id_;
  const LatencyMeter meter_;
  const LatencyMeter control_;
  const Instant start_ = os::now() + 200ms;  // Once the meters have connected.
  Instant fell_;
  Instant left_ = kNever;  // When the node was first seen out of the in-sync set.
  unsigned returns_ = 0;
};

void treat_all(Drill& drill, bool primary) {
  const std::vector<std::string>& wanted = drill.options.ailments;
  for (const Ailment& ailment : ailments()) {
    if (primary && ailment.name == std::string_view("silence"))
      continue;  // That is a failure, and no sickness.
    if (wanted.empty() || std::ranges::count(wanted, ailment.name) > 0)
      Treatment(drill, ailment, primary).play();
  }
}

}  // namespace

std::vector<std::string> ailment_names() {
  std::vector<std::string> names;
  for (const Ailment& ailment : ailments()) names.emplace_back(ailment.name);
  return names;
}

Scenarios sick_scenarios() {
  constexpr int kNeeds = Scenario::kNetwork | Scenario::kDisks;
  return {
      {"sick-replica", "make a replica slow in each of a dozen ways, and measure its shard's latency",
       [](Drill& drill) { treat_all(drill, false); }, kNeeds},
      {"sick-primary", "do the same to a primary", [](Drill& drill) { treat_all(drill, true); }, kNeeds},
  };
}

}  // namespace quorate::drill
