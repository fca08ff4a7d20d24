// A source and its standby, in two regions.
#include <sys/wait.h>

#include <fmt/format.h>

#include "drill/fare_holds.h"
#include "drill/scenario.h"
#include "tools/local/process.h"

namespace quorate::drill {
namespace {

using Obstacle = std::optional<std::string>;

constexpr Duration kBetweenRegions = 30ms;  // Each way.

// The drill's own cluster is the east, and is the source at first. The west has one shard fewer.
class RegionPair {
 public:
  explicit RegionPair(Drill& drill)
      : drill_(drill),
        west_(drill.fleet.make_second_region()),
        west_inspector_(west_->addresses(), west_->access(), drill.timeline, west_->plan().dir),
        regions_{{{"east", drill.fleet, drill.inspector}, {"west", *west_, west_inspector_}}},
        holds_({&drill.fleet, west_.get()}, drill.timeline) {}

  // It ends with the east as the source, where the drill then reads its further keys.
  void play(const std::function<void()>& story) {
    const std::filesystem::path record = drill_.fleet.plan().dir / "fare-holds.txt";
    try {
      drill_.fleet.damage_between_regions({.delay = kBetweenRegions});
      holds_.start_clients(0, drill_.random);
      attach();
      holds_.start_clients(1, drill_.random);
      drill_.stop_load();
      story();
      if (source_ != 0) swap_roles();
    } catch (...) {
      holds_.finish(record);
      throw;
    }
    holds_.finish(record);
    holds_.check(source_);
  }

  void swap_roles(const std::function<void()>& meanwhile = [] {}) {
    led_from_ = os::now();
    operate("promote", {}, meanwhile);
    source_ = 1 - source_;
    expect_holds(FareHolds::kConfirmed, source_, "confirm holds");
    check();
  }

  // The old source's clients still reach it, until its nodes die too.
  void lose_source(
      bool nodes_die, const std::function<void()>& meanwhile = [] {}) {
    const std::size_t old = source_;
    Fleet& lost = regions_[old].fleet;
    drill_.fleet.damage_between_regions({.loss = 1});
    holds_.note_forcing(old, std::exchange(led_from_, os::now()));
    operate("promote", {"--source-gone", "--yes"}, meanwhile);
    holds_.note_forced();
    source_ = 1 - old;
    expect_holds(FareHolds::kAcknowledged, source_, "take holds");
    expect_holds(FareHolds::kAcknowledged, old, "go on taking holds");
    if (nodes_die) lost.kill(lost.all());
    check();

    drill_.fleet.repair_network();
    drill_.fleet.damage_between_regions({.delay = kBetweenRegions});
    lost.start(lost.all());
    expect_holds(FareHolds::kRefusedByRole, old, "stop");
    holds_.note_stopped();
    attach();
    check();
  }

  // Begins a failover or a resharding in either region.
  void disturb() {
    const Region& region = regions_[drill_.random.below(regions_.size())];
    const std::size_t asked = drill_.any_of(region.fleet.awake());
    const std::optional<View> view = region.inspector.view(asked);
    if (!view) return;
    if (drill_.random.chance(0.5)) {
      const tools::LocalPlan& plan = region.fleet.plan();
      const std::size_t shards = 1 + drill_.random.below(plan.nodes() / (plan.replicas + 1));
      if (region.inspector.ask(asked, "RESHARD", {{"shards", shards}, {"confirm", true}}))
        drill_.timeline.note("reshard the {} to {} shards", region.name, shards);
    } else if (region.fleet.awake() == region.fleet.all()) {
      const Nodes primary = {view->shards.at(drill_.random.below(view->shards.size())).primary()};
      if (view->survives(primary)) region.fleet.kill(primary);
    }
  }

  void heal() {
    for (const Region& region : regions_) region.fleet.start(region.fleet.all());
    for (const Region& region : regions_) {
      expect(fmt::format("the {} at full strength", region.name),
             [&] { return region.inspector.weakness(region.fleet.all()); });
    }
  }

 private:
  struct Region {
    const char* name;
    Fleet& fleet;
    Inspector& inspector;
  };

  void expect(const std::string& what, const std::function<Obstacle()>& obstacle) {
    drill_.expect("standby", what, kHealingLimit, [&] {
      if (!west_->check_alive()) throw Stopped();
      return obstacle();
    });
  }

  void expect_holds(FareHolds::Answer answer, std::size_t region, const char* what) {
    expect(fmt::format("the {} to {}", regions_[region].name, what), [&, from = os::now()]() -> Obstacle {
      const std::optional<std::string> rider = holds_.rider_without(answer, region, from);
      return rider ? "it does not for " + *rider : Obstacle();
    });
    drill_.timeline.note("the {} is seen to {}", regions_[region].name, what);
  }

  void check() {
    holds_.check(source_);
    if (!drill_.timeline.violations().empty()) throw Stopped();
  }

  std::string address_in(std::size_t region) const {
    const Fleet& fleet = regions_[region].fleet;
    return fleet.addresses().at(*fleet.awake().begin()).text();
  }

  void attach() {
    const std::string folder = drill_.fleet.plan().dir / fmt::format("set-aside-{}", commands_);
    operate("standby", {"--of", address_in(source_), "--set-aside", folder}, [] {});
    expect_holds(FareHolds::kConfirmed, source_, "confirm holds");
  }

  // Runs a command for the standby, in the standby's region. An operator runs it again if the node that it
  // was given has died.
  void operate(const std::string& verb, const std::vector<std::string>& options,
               const std::function<void()>& meanwhile) {
    const Region& standby = regions_[1 - source_];
    const std::string address = address_in(1 - source_);
    drill_.timeline.note("in the {}: quorate {} {} {}", standby.name, verb, address, fmt::join(options, " "));
    std::vector<std::string> words = {verb, address, "--password-file",
                                      standby.fleet.access().credentials.password_file()};
    words.insert(words.end(), options.begin(), options.end());
    const std::filesystem::path log = drill_.fleet.plan().dir / fmt::format("{}-{}.log", verb, commands_++);
    const pid_t tool = standby.fleet.start_tool(words, log);
    meanwhile();
    int status = 0;
    expect("the command to end",
           [&] { return ::waitpid(tool, &status, WNOHANG) == tool ? Obstacle() : "it has not"; });
    drill_.timeline.note("  {}", tools::last_line(log));
    if (status == 0) return;
    if (address != address_in(1 - source_)) return operate(verb, options, [] {});
    drill_.timeline.add({"standby", fmt::format("quorate {} failed", verb), {tools::last_line(log)}});
    throw Stopped();
  }

  Drill& drill_;
  const std::unique_ptr<Fleet> west_;
  Inspector west_inspector_;
  const std::array<Region, 2> regions_;
  std::size_t source_ = 0;
  Instant led_from_ = os::now();
  unsigned commands_ = 0;
  FareHolds holds_;
};

void region_loss(Drill& drill) {
  RegionPair pair(drill);
  pair.play([&] { pair.lose_source(true); });
}

void region_faults(Drill& drill) {
  RegionPair pair(drill);
  Random& random = drill.random;
  const auto disturb_within = [&](Duration span) {
    for (int count = 0; count < 3; ++count) {
      drill.hold(random.between(0ms, span / 3));
      pair.disturb();
    }
  };
  pair.play([&] {
    for (const Instant end = os::now() + drill.options.duration; os::now() < end; pair.heal()) {
      if (random.chance(0.5)) disturb_within(300ms);
      random.chance(0.6) ? pair.swap_roles([&] { disturb_within(1s); })
                         : pair.lose_source(random.chance(0.5), [&] { disturb_within(2s); });
    }
  });
}

}  // namespace

Scenarios region_scenarios() {
  constexpr int kNeeds = Scenario::kNetwork | Scenario::kSecondRegion;
  return {
      {"region-loss", "lose a region under fare holds, promote its standby, and go back", region_loss,
       kNeeds},
      {"region-faults", "promote standbys amid failovers and resharding, until the duration ends",
       region_faults, kNeeds},
  };
}

}  // namespace quorate::drill
