// quorate-drill, which `quorate drill` starts.
#include <fmt/core.h>
#include <unistd.h>

#include <algorithm>
#include <memory>

#include "cli/descriptors.h"
#include "cli/target.h"
#include "drill/run.h"
#include "os/entropy.h"

namespace quorate::cli {
namespace {

using drill::Scenario;

// The history is held in memory, at about half a kilobyte a request.
constexpr double kMaxRequests = 20e6;

struct Options {
  std::string scenario;
  Target target;
  drill::DrillOptions drill;
  std::string program = std::filesystem::read_symlink("/proc/self/exe").replace_filename("quorate");
  std::string dir;
  bool keep = false;
  double duration = 60;
  double calm = check::seconds(drill.calm);
  double outage_limit = check::seconds(drill::kPromotionLimit);
  double clock_error = 0.1;
};

drill::Scenarios all_scenarios(const std::vector<std::string>& faults) {
  drill::Scenarios all;
  for (const drill::Scenarios& family : {drill::crash_scenarios(),
                                         drill::restart_scenarios(),
                                         drill::logger_scenarios(),
                                         drill::network_scenarios(),
                                         drill::machine_scenarios(),
                                         drill::sick_scenarios(),
                                         drill::planned_scenarios(),
                                         drill::disaster_scenarios(),
                                         drill::region_scenarios(),
                                         {drill::random_scenario(faults)}}) {
    all.insert(all.end(), family.begin(), family.end());
  }
  return all;
}

bool run(const Arguments& arguments, Options& options) {
  drill::DrillOptions& drill = options.drill;
  if (!arguments.given("--seed")) drill.seed = os::entropy<std::uint32_t>();
  if (options.duration * drill.load.rate > kMaxRequests) {
    throw std::runtime_error("--duration times --rate may be 20 million at most; run several shorter drills");
  }
  drill.duration = from_seconds(options.duration);
  drill.calm = from_seconds(options.calm);
  reserve_descriptors();
  const drill::Evidence evidence{options.dir, options.keep};
  if ((options.scenario == "observe") == options.target.address.empty()) {
    throw std::runtime_error("give HOST:PORT with observe, and with no other scenario");
  }
  if (options.scenario == "observe") {
    if (drill.fleet.gateway) throw std::runtime_error("--gateway does not go with observe");
    return drill::observe({client::parse_address(options.target.address), options.target.load_access(),
                           from_seconds(options.outage_limit), from_seconds(options.clock_error)},
                          drill, evidence);
  }

  const drill::Scenarios scenarios = all_scenarios(drill.faults);
  const Scenario& scenario = *std::ranges::find(scenarios, options.scenario, &Scenario::name);
  if (!arguments.given("--shards")) drill.fleet.plan.shards = scenario.shards;
  if (!arguments.given("--spares")) drill.fleet.plan.spares = scenario.spares;
  drill.fleet.plan.program = std::filesystem::absolute(options.program);
  std::vector<std::string>& settings = drill.fleet.plan.settings;
  settings.insert(settings.begin(), scenario.settings.begin(), scenario.settings.end());
  drill.fleet.network = (scenario.needs & Scenario::kNetwork) != 0;
  if ((scenario.needs & Scenario::kRoot) != 0 && ::geteuid() != 0) {
    throw std::runtime_error(fmt::format(
        "{} needs root, for its network or disk faults{}", scenario.name,
        options.scenario == "random" ? "; or choose others, as in --fault kill --fault pause" : ""));
  }
  drill.fleet.clocks = (scenario.needs & Scenario::kClocks) != 0;
  drill.fleet.disks = (scenario.needs & Scenario::kDisks) != 0;
  drill.fleet.second_region = (scenario.needs & Scenario::kSecondRegion) != 0;
  return drill::run_scenario(scenario, drill, evidence);
}

Action define(Arguments& arguments) {
  auto options = std::make_shared<Options>();
  std::vector<std::string> names = {"observe"};
  std::string list = "Scenarios (* needs root, for its network namespaces or its disks):\n";
  for (const Scenario& scenario : all_scenarios({})) {
    names.emplace_back(scenario.name);
    list += fmt::format("  {:<19}{} {}\n", scenario.name, scenario.needs & Scenario::kRoot ? '*' : ' ',
                        scenario.summary);
  }
  arguments.footer(list + "  observe HOST:PORT    load and check a running cluster, and cause no faults");
  std::vector<std::string> workloads;
  for (const drill::Workload& workload : drill::all_workloads()) workloads.emplace_back(workload.name);

  drill::DrillOptions& drill = options->drill;
  tools::LocalPlan& plan = drill.fleet.plan;
  arguments.required("scenario", options->scenario, "What to do to the cluster").one_of(names);
  arguments.optional("address", options->target.address, "For observe: HOST:PORT of any node");
  arguments.optional("--seed", drill.seed,
                     "Decides the faults and requests. A new one is drawn if not given");
  arguments
      .optional("--duration", options->duration,
                "Seconds, for calm, random, havoc, region-faults and observe")
      .within(0, 86400);
  arguments.optional("--shards", plan.shards, "Shards; some scenarios default to more").within(1, 1000);
  arguments.optional("--replicas", plan.replicas, "Replicas of each primary").within(1, 8);
  arguments.optional("--racks", plan.racks, "Racks").within(3, 1000);
  arguments.optional("--spares", plan.spares, "Spare nodes; some scenarios default to more").within(0, 1000);
  arguments.optional("--set", plan.settings, "NAME=VALUE: a setting for every node. May be repeated");
  arguments.optional("--rate", drill.load.rate, "Requests a second").within(1, 1e6);
  arguments.optional("--clients", drill.load.clients, "Clients that contend for each tested slot")
      .within(1, 8);
  arguments.optional("--keys", drill.ballast, "Further keys, written first and read last").within(0, 1e7);
  arguments.optional("--workload", drill.load.workloads, "Use only this kind of object. May be repeated")
      .one_of(workloads);
  arguments.optional("--fault", drill.faults, "For random: draw only this. May be repeated")
      .one_of(drill::random_fault_names());
  arguments
      .optional("--ailment", drill.ailments, "For sick-replica and sick-primary: only this. May be repeated")
      .one_of(drill::ailment_names());
  arguments.optional("--calm", options->calm, "For those two: seconds of load before each ailment")
      .within(1, 3600);
  arguments.optional("--overlap", drill.overlap, "For random: the most faults at once").within(1, 20);
  arguments
      .optional("--outage-limit", options->outage_limit, "For observe: seconds that a slot may take no write")
      .within(0, 86400);
  arguments
      .optional("--clock-error", options->clock_error, "For observe: seconds that nodes' clocks may differ")
      .within(0, 86400);
  arguments.optional("--dir", options->dir, "A new folder for the evidence. A temporary one if not given");
  arguments.optional("--program", options->program, "What the nodes run; `quorate drill` gives itself");
  arguments.flag("--gateway", drill.fleet.gateway,
                 "Add clients that go through a gateway, and allow them no error");
  arguments.flag("--keep", options->keep, "Keep the evidence even if every promise held");
  declare_access(arguments, options->target.access);
  return [arguments, options] { return run(arguments, *options) ? 0 : 1; };
}

const Subcommand kDrill("drill", "Break a cluster under load, and check that it kept its promises", define);

}  // namespace
}  // namespace quorate::cli

int main(int argc, char** argv) {
  std::vector<const char*> words(argv, argv + argc);
  words.insert(words.begin() + 1, "drill");
  return quorate::cli::run(argc + 1, words.data());
}
