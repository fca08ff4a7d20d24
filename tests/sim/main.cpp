// The simulator's command line. docs/dev/simulator.md describes it.
#include <getopt.h>

#include <array>
#include <ranges>

#include "sim/hooks.h"
#include "sim/rack_loss.h"
#include "sim/scorecard.h"
#include "sim/sweep.h"
#include "sim/trial.h"

namespace quorate::sim {
namespace {

constexpr const char* kUsage = R"(usage: simulate [OPTION...]
  --seed N       the first seed (default 1). From 100000000 on, seeds favour restarts; from 200000000, older
                 folders; from 300000000, congestion
  --seeds N      run N seeds and sum them up. Without it, one seed runs and prints its trace
  --nodes N      a cluster of N nodes (default: the seed picks 3 to 24)
  --plan TEXT    follow this plan, which a seed's trace ends with. With --seeds, only the timing varies
  --followed     also read the feed of changes, and check it
  --jobs N       processes to run seeds in (default 1)
  --seconds N    start no seed after N seconds
  --failures N   start no seed after N have failed
  --probes       list the rare paths, with the number of seeds that reached each
  --detail N     trace 0: nothing, 1: faults and steps (default), 2: commands too, 3: packets too
  --break RULE   break a safety rule on purpose; with --seeds, only breaches of safety count

  --lose-rack HOW  instead, lose one rack of seven by kill, power, pause or cut, and measure it. With:
  --per-host N     nodes to a host (default: a 35th of --nodes, whose default is 540)
  --capacity N     packets a second that a host can send, and receive (default: no limit)
  --queue N        packets that may wait at a host, each way (default 10000)
  --cores N        cores to a host, on which each wake-up costs time (default: threads cost nothing)
  --latency N      microseconds one way, at most (default 200)
  --stagger N      a cut reaches the other hosts one by one, over N milliseconds
  --return N       then bring the rack back, and watch for N seconds

  --scorecard ROWS instead, print the rows of the scorecard of health that match this regular expression
)";

struct Arguments {
  Sweep sweep{.seeds = 0};
  std::optional<Detail> detail;
  bool list_probes = false;
  std::optional<Loss> loss;
  RackLoss rack;
  std::optional<std::string> scorecard;
};

void break_rule(const std::string& name) {
  if (switches().contains(name)) {
    switches()[name] = true;
    return;
  }
  std::string names;
  for (const auto& [known, setting] : switches()) names += " " + known;
  throw std::invalid_argument("no such rule; there are:" + names);
}

Loss loss_named(const std::string& name) {
  constexpr std::array<std::string_view, 4> kNames{"kill", "power", "pause", "cut"};
  const auto* found = std::ranges::find(kNames, name);
  if (found == kNames.end()) throw std::invalid_argument("no such way to lose a rack: " + name);
  return static_cast<Loss>(found - kNames.begin());
}

Arguments parse(int count, char** words) {
  constexpr std::array<option, 21> kOptions{
      {{"seed", required_argument, nullptr, 's'},      {"seeds", required_argument, nullptr, 'n'},
       {"nodes", required_argument, nullptr, 'N'},     {"plan", required_argument, nullptr, 'P'},
       {"jobs", required_argument, nullptr, 'j'},      {"seconds", required_argument, nullptr, 't'},
       {"failures", required_argument, nullptr, 'f'},  {"followed", no_argument, nullptr, 'F'},
       {"probes", no_argument, nullptr, 'p'},          {"detail", required_argument, nullptr, 'd'},
       {"lose-rack", required_argument, nullptr, 'r'}, {"per-host", required_argument, nullptr, 'h'},
       {"capacity", required_argument, nullptr, 'c'},  {"queue", required_argument, nullptr, 'q'},
       {"latency", required_argument, nullptr, 'l'},   {"stagger", required_argument, nullptr, 'g'},
       {"return", required_argument, nullptr, 'R'},    {"cores", required_argument, nullptr, 'C'},
       {"scorecard", required_argument, nullptr, 'S'}, {"break", required_argument, nullptr, 'b'}}};
  Arguments arguments;
  Sweep& sweep = arguments.sweep;
  for (int key = 0; (key = getopt_long(count, words, "", kOptions.data(), nullptr)) != -1;) {
    if (key == 's') sweep.first_seed = std::stoull(optarg);
    if (key == 'n') sweep.seeds = std::stoull(optarg);
    if (key == 'N') sweep.nodes = std::max(3, std::stoi(optarg));
    if (key == 'P') sweep.plan = parse_plan(optarg);
    if (key == 'P') sweep.first_seed = sweep.plan->seed;
    if (key == 'j') sweep.jobs = std::max(1, std::stoi(optarg));
    if (key == 't') sweep.time_limit = std::chrono::seconds(std::stoi(optarg));
    if (key == 'f') sweep.failure_limit = std::stoull(optarg);
    if (key == 'F') sweep.followed = true;
    if (key == 'p') arguments.list_probes = true;
    if (key == 'd') arguments.detail = static_cast<Detail>(std::stoi(optarg));
    if (key == 'b') break_rule(optarg);
    if (key == 'b') sweep.safety_only = true;
    if (key == 'r') arguments.loss = loss_named(optarg);
    if (key == 'h') arguments.rack.nodes_per_host = std::max(1, std::stoi(optarg));
    if (key == 'c') arguments.rack.capacity.packets_per_second = std::max(0, std::stoi(optarg));
    if (key == 'q') arguments.rack.capacity.queue = std::max(1, std::stoi(optarg));
    if (key == 'l') arguments.rack.latency = Duration(std::max(2, std::stoi(optarg)));
    if (key == 'g') arguments.rack.stagger = std::chrono::milliseconds(std::stoi(optarg));
    if (key == 'R') arguments.rack.watch_return = std::chrono::seconds(std::stoi(optarg));
    if (key == 'C') arguments.rack.cores_per_host = std::max(0, std::stoi(optarg));
    if (key == 'S') arguments.scorecard = optarg;
    if (key == '?') throw std::invalid_argument("bad option");
  }
  if (optind < count) throw std::invalid_argument(std::string("stray argument ") + words[optind]);
  return arguments;
}

void print(const Tally& tally, bool list_probes) {
  constexpr int kSeedsShown = 6;
  for (const auto& [name, seeds] : tally.seeds_by_probe) {
    if (list_probes) fmt::print("{:9} {}\n", seeds, name);
  }
  for (const auto& [kind, seeds] : tally.failures) {
    fmt::print("FAILED {} x {}\n", seeds.size(), kind);
    int shown = 0;
    for (const auto& [seed, detail] : seeds) {
      if (shown++ < kSeedsShown) fmt::print("    seed {}: {}\n", seed, detail);
    }
  }
  fmt::print("{} seeds, {} failed; {} simulated seconds, {} replies checked\n", tally.seeds, tally.failed,
             tally.simulated_seconds, tally.answers);
}

int run_rack_loss(const Arguments& arguments) {
  RackLoss setting = arguments.rack;
  setting.loss = *arguments.loss;
  setting.seed = arguments.sweep.first_seed;
  if (arguments.sweep.nodes > 0) setting.nodes = std::max(21U, arguments.sweep.nodes);
  const Aftermath aftermath = lose_a_rack(setting, arguments.detail.value_or(Detail::kSilent));
  fmt::print("{}{}\n", aftermath.timeline, aftermath.summary());
  return aftermath.shards_down == 0 ? 0 : 1;
}

int run_scorecard(const Arguments& arguments) {
  Scorecard wanted{.rows = *arguments.scorecard, .first_seed = arguments.sweep.first_seed};
  if (arguments.sweep.seeds > 0) wanted.seeds = static_cast<unsigned>(arguments.sweep.seeds);
  if (arguments.detail) wanted.detail = *arguments.detail;
  print_scorecard(wanted);
  return 0;
}

int run(const Arguments& arguments) {
  if (arguments.loss) return run_rack_loss(arguments);
  if (arguments.scorecard) return run_scorecard(arguments);
  if (arguments.sweep.seeds > 0) {
    const Tally tally = run_sweep(arguments.sweep);
    print(tally, arguments.list_probes);
    return tally.failed == 0 ? 0 : 1;
  }
  std::setvbuf(stdout, nullptr, _IOLBF, 0);
  const Verdict verdict = run_trial(arguments.sweep.plan_for(arguments.sweep.first_seed),
                                    arguments.detail.value_or(Detail::kSteps));
  fmt::print("plan: {}\n", to_text(verdict.plan));
  fmt::print("{}; {:.1f} simulated seconds, {} replies checked, fingerprint {:016x}\n",
             verdict.violation ? "FAILED: " + verdict.violation->kind : "passed", seconds(verdict.simulated),
             verdict.answers, verdict.fingerprint);
  return verdict.violation ? 1 : 0;
}

}  // namespace
}  // namespace quorate::sim

int main(int count, char** words) {
  try {
    return quorate::sim::run(quorate::sim::parse(count, words));
  } catch (const quorate::sim::Violation& violation) {
    fmt::print("FAILED: {}: {}\n", violation.kind, violation.detail);
    return 1;
  } catch (const std::invalid_argument& error) {
    fmt::print(stderr, "simulate: {}\n{}", error.what(), quorate::sim::kUsage);
    return 2;
  }
}
