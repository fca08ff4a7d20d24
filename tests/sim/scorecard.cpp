#include "sim/scorecard.h"

#include <algorithm>
#include <regex>

#include "sim/clients.h"
#include "sim/faults/ailments.h"
#include "sim/faults/noise.h"
#include "sim/latency.h"
#include "sim/operator.h"
#include "sim/rack_loss.h"
#include "sim/starvation.h"

namespace quorate::sim {
namespace {

constexpr Duration kGiveUpAfter = 10s;
constexpr Duration kNoiseLasts = 30s;

// What a cluster is like apart from any sickness.
struct Background {
  const char* name;
  Plan plan;
  std::function<void(World&, Random&)> begin;
};

Plan five_shards(Duration latency = 200us) { return {.shards = 5, .racks = 5, .latency = latency}; }

Plan three_to_a_host(Duration latency) {
  return {.shards = 5, .racks = 5, .nodes_per_host = 3, .latency = latency};
}

Plan with_tiny_buffers() {
  Plan plan = five_shards();
  plan.replication.frame_bytes = plan.replication.unconfirmed_bytes = 100;
  plan.replication.rounds_in_flight = 1;
  plan.link_window = 1500;
  return plan;
}

auto everywhere(Impairment harm) {
  return [harm](World& world, Random&) { world.network.impair(world.all(), world.all(), harm, true); };
}

auto stalls(Process::Part part, Duration shortest, Duration gap) {
  return [=](World& world, Random& random) { stall_now_and_then(world, random, part, shortest, gap); };
}

const Background kCalm{"calm", five_shards()};
const Background kAtPeak{"peak", five_shards(5ms), lag_now_and_then};
const Background kHiccups{"hiccups", {.shards = 5, .racks = 5, .sync_time = 1ms}, hiccup_now_and_then};
const Background kStalling{"host stalls", five_shards(3ms), stalls(Process::Part::kAll, 10ms, 4s)};

const std::vector<Background> kWards{kCalm,
                                     kHiccups,
                                     kAtPeak,
                                     kStalling,
                                     {"whole host at a peak", three_to_a_host(5ms), lag_now_and_then},
                                     {"tiny buffers", with_tiny_buffers()}};

const std::vector<Background> kNoises{
    kCalm,
    {"1% loss", five_shards(), everywhere({.loss = 0.01})},
    {"5% loss", five_shards(), everywhere({.loss = 0.05})},
    {"30 ms delay", five_shards(), everywhere({.loss = 0, .delay = 10ms, .least_delay = 20ms})},
    {"slow disks", five_shards(),
     [](World& world, Random&) { ailment("slow-disk").inflict(world, world.all()); }},
    {"slow wake-ups", five_shards(),
     [](World& world, Random&) {
       for (const NodeNumber node : world.all()) world.process(node)->set_lag(30ms);
     }},
    {"busy loops", five_shards(), crowd_now_and_then},
    {"swells", five_shards(3ms), swell_now_and_then},
    kHiccups,
    kAtPeak,
    {"peak on shared hosts", three_to_a_host(5ms), lag_now_and_then},
    {"peak with 1% loss", five_shards(5ms),
     [](World& world, Random& random) {
       lag_now_and_then(world, random);
       everywhere({.loss = 0.01})(world, random);
     }},
    {"data stalls", five_shards(3ms), stalls(Process::Part::kData, 10ms, 4s)},
    {"rare data stalls", five_shards(3ms), stalls(Process::Part::kData, 100ms, 20s)},
    kStalling,
    {"rare host stalls", five_shards(3ms), stalls(Process::Part::kAll, 100ms, 20s)},
    {"disk stalls", five_shards(3ms), stalls(Process::Part::kDisk, 10ms, 4s)},
};

auto paused(Process::Part part) {
  return [part](World& world, const Nodes& nodes) -> Task {
    for (const NodeNumber node : nodes) world.process(node)->pause(part);
    return {};
  };
}

const Ailment kTrickle{"trickle", [](World& world, const Nodes& nodes) -> Task {
                         world.network.impair(nodes, world.all_but(nodes),
                                              {.packets = kLinkPackets, .loss = 0, .bytes_per_second = 2000});
                         return {};
                       }};

// Those of ailments(), and others that stop a node or take longer to find. These others have no cure.
std::vector<Ailment> all_ailments() {
  std::vector<Ailment> all{
      {"silent", paused(Process::Part::kAll)},
      {"stuck-data", paused(Process::Part::kData)},
      {"hung-disk", paused(Process::Part::kDisk)},
      {"capped-disk",
       [](World& world, const Nodes& nodes) -> Task {
         for (const NodeNumber node : nodes) world.set_disk(node, DiskTrouble::kNone, 500ms);
         return {};
       }},
      {"starved",
       [](World& world, const Nodes& nodes) { return world.share_cores(nodes, 1).add_busy_loops(20); }},
      {"slight-loss", [](World& world, const Nodes& nodes) -> Task {
         world.network.impair(nodes, world.all_but(nodes), {.loss = 0.05});
         return {};
       }}};
  std::ranges::copy(ailments(), std::back_inserter(all));
  return all;
}

// Shards under light load, of which the first also takes a write every 2 ms.
struct ScoredCluster : World {
  ScoredCluster(const Background& background, Detail detail) : World(background.plan, detail) {
    create_cluster(*this);
    clients.start();
    run_for(1s);
    meter.emplace(*this, clients.slots().front());
    run_for(1500ms);
    if (background.begin) background.begin(*this, noise);
    network.take_totals();
  }

  const cluster::Record& record() const { return *records.owner(clients.slots().front()); }
  Nodes copies() const { return members(record().shard()); }
  bool in_sync(NodeNumber node) const { return std::ranges::count(copies(), node) > 0; }
  void await_full_strength() {
    run_until([&] { return copies().size() > plan.replicas; }, 20s);
  }

  Random noise{~plan.seed};  // Of its own, so that two builds meet the same noise.
  Clients clients{*this};
  std::optional<LatencyMeter> meter;
};

// Of one seed.
struct Score {
  Duration time{};
  std::uint64_t dropped = 0;  // Healthy copies.
  std::uint64_t other = 0;
  std::uint64_t datagrams = 0;
};

// The time is how long the sick copy is in sync, until it has been out for a second.
Score score_sickness(ScoredCluster& world, const Ailment& sickness, std::size_t rank) {
  world.await_full_strength();
  const cluster::Record before = world.record();
  const NodeNumber sick = world.copies().at(rank);
  const std::uint64_t in_doubt = world.history.writes_in_doubt();
  world.network.take_totals();
  world.stage.trace(Detail::kSteps, sick, "* falls sick with {}", sickness.name);
  sickness.inflict(world, world.nodes([&](NodeNumber node) {
    return world.machine(node).host == world.machine(sick).host;
  }));
  Score score;
  for (Duration out_for{}; out_for < 1s && score.time < kGiveUpAfter; world.run_for(1ms)) {
    out_for = world.in_sync(sick) ? 0ms : out_for + 1ms;
    if (out_for == 0ms) score.time += 1ms;
  }
  for (const cluster::Member& member : before.in_sync)
    score.dropped += world.number_of(member.node) != sick && world.records.ever_dropped(before, member.copy);
  score.other = world.history.writes_in_doubt() - in_doubt;
  score.datagrams = world.network.take_totals().datagrams;
  return score;
}

// The time is that of all shards without their full strength.
Score score_noise(ScoredCluster& world) {
  Score score;
  for (Duration passed{}; passed < kNoiseLasts; passed += 10ms) {
    world.run_for(10ms);
    for (const auto& [shard, record] : world.records.newest())
      score.time += 10ms * (record.in_sync.size() <= world.plan.replicas);
  }
  score.dropped = world.events("evict");
  score.other = world.events("fail");
  score.datagrams = world.network.take_totals().datagrams / (kNoiseLasts / 1s);
  return score;
}

class ScorePrinter {
 public:
  explicit ScorePrinter(const Scorecard& wanted) : wanted_(wanted), rows_(wanted.rows) {}

  void sick_machines() {
    heading_ = {"Milliseconds in sync while sick", "in doubt"};
    for (const Background& ward : kWards) {
      for (const Ailment& sickness : all_ailments()) {
        both_ranks(ward, sickness, [&](ScoredCluster& world) { world.run_for(ward.begin ? 10s : 0s); });
      }
    }
    for (const Ailment& sickness : ailments()) {
      both_ranks({"after another", five_shards()}, sickness, [&](ScoredCluster& world) {
        const Task cure = sickness.inflict(world, {world.copies().back()});
        world.run_for(3s);
        cure();
      });
    }
    const Background pair{"one replica", {.shards = 5, .replicas = 1, .racks = 5}};
    for (const Ailment& sickness : {kTrickle, ailment("cap"), ailment("blocked-tcp")})
      both_ranks(pair, sickness, [](ScoredCluster&) {});
  }

  void noise() {
    heading_ = {"Milliseconds short of a copy, in 30 s", "FAILs"};
    for (const Background& noise : kNoises)
      both_kernels(fmt::format("noise: {}", noise.name), noise, score_noise);
  }

  void large_clusters() {
    heading_ = {"Milliseconds of the worst shard's outage", "FAILs"};
    for (const auto& [name, setting] : kStarvations) {
      row(fmt::format("large: {}", name), [&, setting = setting](std::uint64_t seed) {
        const Recovered result = starve(setting, seed, wanted_.detail);
        return Score{result.outage, result.harmed, result.false_fails, result.datagrams};
      });
    }
    row("large: a rack is cut off host by host", [&](std::uint64_t seed) {
      const Aftermath result =
          lose_a_rack({.nodes = 105, .loss = Loss::kPartition, .stagger = 2s, .seed = seed}, wanted_.detail);
      return Score{result.outage, result.harmed, 0, result.packets.datagrams};
    });
  }

 private:
  static constexpr std::array<std::pair<const char*, Starvation>, 7> kStarvations{{
      {"no processor time for 2 s", {.withheld = 2s}},
      {"no processor time for 0.3 s", {.withheld = 300ms}},
      {"20 busy loops a core for 5 s", {.loops_per_core = 20}},
      {"a rack is killed amid those", {.loops_per_core = 20, .kills_a_rack = true}},
      {"2 busy loops a core for 5 s", {.loops_per_core = 2}},
      {"100 busy loops a core for 5 s", {.loops_per_core = 100}},
      {"600 busy loops a core for 5 s", {.loops_per_core = 600}},
  }};

  void both_ranks(const Background& ward, const Ailment& sickness,
                  const std::function<void(ScoredCluster&)>& prepare) {
    for (const std::size_t rank : {1, 0}) {
      both_kernels(fmt::format("{}: {} {}", ward.name, sickness.name, rank == 0 ? "primary" : "replica"),
                   ward, [&](ScoredCluster& world) {
                     prepare(world);
                     return score_sickness(world, sickness, rank);
                   });
    }
  }

  // Before Linux 6.15, a lost packet is sent again only after 200 ms.
  void both_kernels(const std::string& name, Background background,
                    const std::function<Score(ScoredCluster&)>& score) {
    for (const Duration retransmit : {8ms, 200ms}) {
      row(fmt::format("{}, {} ms", name, to_millis(retransmit)), [&](std::uint64_t seed) {
        background.plan.seed = seed;
        background.plan.first_retransmit = retransmit;
        ScoredCluster world(background, wanted_.detail);
        return score(world);
      });
    }
  }

  void row(const std::string& name, const std::function<Score(std::uint64_t seed)>& score) {
    if (!std::regex_search(name, rows_)) return;
    if (const auto [times, other] = std::exchange(heading_, {}); times != nullptr)
      fmt::print("{:52} median  worst dropped {:>8} datagrams\n", times, other);
    std::vector<Duration> times;
    Score sum;
    for (unsigned i = 0; i < wanted_.seeds; ++i) {
      const Score one = score(wanted_.first_seed + i);
      times.push_back(one.time);
      sum = {{}, sum.dropped + one.dropped, sum.other + one.other, sum.datagrams + one.datagrams};
    }
    std::ranges::sort(times);
    fmt::print("{:52}{:7}{:7}{:8}{:9}{:10}\n", name, to_millis(times[times.size() / 2]),
               to_millis(times.back()), sum.dropped, sum.other, sum.datagrams / times.size());
    std::fflush(stdout);
  }

  const Scorecard& wanted_;
  const std::regex rows_;
  std::pair<const char*, const char*> heading_;  // Of the next row that is printed.
};

}  // namespace

void print_scorecard(const Scorecard& wanted) {
  ScorePrinter printer(wanted);
  printer.sick_machines();
  printer.noise();
  printer.large_clusters();
}

}  // namespace quorate::sim
