// quorate up and quorate down.
#include <fcntl.h>
#include <fmt/core.h>

#include <algorithm>
#include <memory>

#include "cli/subcommand.h"
#include "os/interrupt.h"
#include "tools/local/local_gateway.h"
#include "tools/local/supervisor.h"

namespace quorate::cli {
namespace {

using tools::LocalCluster;
using tools::LocalPlan;

struct UpOptions {
  LocalPlan plan;
  std::string dir = "quorate-cluster";
  unsigned timeout_seconds = 60;
  std::uint16_t gateway_port = 0;
  bool detach = false;
  bool supervise = false;
};

void check_same_shape(const Arguments& arguments, const LocalPlan& asked, const LocalPlan& found) {
  const auto check = [&](const char* option, unsigned wanted, unsigned actual) {
    if (!arguments.given(option) || wanted == actual) return;
    throw std::runtime_error(
        fmt::format("{} holds a cluster made with {} {}. Leave that option out to start it "
                    "again, or choose another --dir",
                    asked.dir.string(), option, actual));
  };
  check("--shards", asked.shards, found.shards);
  check("--replicas", asked.replicas, found.replicas);
  check("--zones", asked.zones, found.zones);
  check("--racks", asked.racks, found.racks);
  check("--spares", asked.spares, found.spares);
  check("--port", asked.port, found.port);
}

LocalCluster choose_cluster(const Arguments& arguments, const LocalPlan& plan) {
  if (LocalCluster::exists(plan.dir)) {
    LocalCluster found = LocalCluster::open(plan.dir);
    if (found.formed()) {
      check_same_shape(arguments, plan, found.plan());
      std::vector<std::string>& settings = found.plan().settings;
      for (const std::string& setting : plan.settings) {
        std::erase(settings, setting);
        settings.push_back(setting);
      }
      return found;
    }
    found.down();  // What an earlier attempt left before it could form a cluster.
  }
  if (plan.replicas > 0 && plan.nodes() < 3) {
    throw std::runtime_error("a cluster with replicas needs three nodes to vote; add --spares 1");
  }
  return LocalCluster(plan);
}

// Returns false, with the nodes left running, if an existing cluster needs an operator.
bool bring_up(LocalCluster& cluster, std::optional<tools::LocalGateway>& gateway, const UpOptions& options) {
  const bool existed = cluster.formed();
  const Address address = cluster.nodes().front().address;
  try {
    cluster.up(std::chrono::seconds(options.timeout_seconds));
  } catch (const std::runtime_error& error) {
    if (!existed || os::interrupted()) {
      cluster.down();
      throw;
    }
    fmt::print(stderr,
               "quorate: the cluster has not come back in full: {}\nIts nodes are left running. See: "
               "quorate status {}\n",
               error.what(), address.text());
    return false;
  }
  try {
    if (options.gateway_port != 0) gateway.emplace(cluster, Address{"127.0.0.1", options.gateway_port});
  } catch (const std::runtime_error& error) {
    fmt::print(stderr, "quorate: {}\n", error.what());
  }
  fmt::print("Ready: {} on ports {}-{} serve every slot{}. Logs are in {}.\n",
             cluster.nodes().size() == 1 ? "1 node" : fmt::format("{} nodes", cluster.nodes().size()),
             address.port, cluster.nodes().back().address.port, existed ? " again" : "", options.dir);
  const std::string program = program_invocation_name;  // It may not be on the PATH.
  fmt::print("  Connect:  redis-cli -c -p {}\n", address.port);
  if (gateway) {
    fmt::print(
        "  Gateway:  redis-cli -p {}   (any Redis client; it hides failovers, and runs each write once)\n",
        options.gateway_port);
  }
  fmt::print("  Inspect:  {0} status {1}\n  Load:     {0} bench {1}\n", program, address.text());
  fmt::print("  Stop:     {}\n", options.detach ? program + " down --dir " + options.dir : "Ctrl-C");
  return true;
}

// Carries on in a child with no terminal, which logs to the cluster's folder. The parent exits.
void go_to_background(const UpOptions& options, os::Fd& charge, int status) {
  const std::filesystem::path log = options.plan.dir / "supervisor.log";
  const os::Fd output(
      os::checked(::open(log.c_str(), O_WRONLY | O_CREAT | O_APPEND, 0644), "opening " + log.string()));
  int ends[2];
  os::checked(::pipe2(ends, O_CLOEXEC), "making a pipe");
  const os::Fd waiting(ends[0]);
  os::Fd in_charge(ends[1]);
  charge = {};
  if (os::checked(::fork(), "starting the supervisor") != 0) {
    in_charge = {};
    char nothing = 0;
    std::exit(::read(waiting.get(), &nothing, 1) == 0 ? status : 1);  // Until `down` can find the child.
  }
  ::setsid();
  charge = tools::take_charge(options.plan.dir);
  for (const int standard : {STDIN_FILENO, STDOUT_FILENO, STDERR_FILENO}) ::dup2(output.get(), standard);
}

int up(const Arguments& arguments, UpOptions& options) {
  if (options.detach && options.gateway_port != 0)
    throw std::runtime_error("--gateway does not go with --detach; run quorate gateway yourself");
  options.plan.dir = options.dir;
  os::Fd charge = tools::take_charge(options.dir);
  os::catch_interrupts();
  LocalCluster cluster = choose_cluster(arguments, options.plan);
  if (options.detach) cluster.detach();
  std::optional<tools::LocalGateway> gateway;
  const int status = bring_up(cluster, gateway, options) ? 0 : 1;
  if (options.detach && !options.supervise) return status;
  if (options.detach) go_to_background(options, charge, status);

  tools::watch(cluster, options.supervise);
  gateway.reset();
  cluster.find_processes();
  cluster.down();
  fmt::print("Stopped. The data stays in {}.\n", options.dir);
  return 0;
}

Action define_up(Arguments& arguments) {
  auto options = std::make_shared<UpOptions>();
  LocalPlan& plan = options->plan;
  arguments.optional("--shards", plan.shards, "Shards, each with one primary").within(1, 4096);
  arguments.optional("--replicas", plan.replicas, "Replicas of each primary").within(0, 8);
  arguments.optional("--zones", plan.zones, "Zones to spread the nodes over, or 0 for none").within(0, 4096);
  arguments
      .optional("--racks", plan.racks, "Racks to spread the nodes over, in each zone; each stands for a host")
      .within(1, 4096);
  arguments.optional("--spares", plan.spares, "Further nodes that hold no shard yet").within(0, 4096);
  arguments.optional("--port", plan.port, "The first node's port. Its bus is 10000 higher").within(1, 55535);
  arguments.optional("--dir", options->dir, "The folder for data, logs and nodes.json");
  arguments.optional("--set", plan.settings, "NAME=VALUE: a setting for every node. May be repeated");
  arguments.optional("--timeout", options->timeout_seconds, "Seconds to wait for the slots to be served")
      .within(1, 86400);
  arguments.optional("--gateway", options->gateway_port, "Also run a gateway, on this port");
  arguments.flag("--detach", options->detach, "Return once the cluster serves, and leave it running");
  arguments.flag("--supervise", options->supervise, "Start again any node that crashes or freezes");
  arguments.footer(
      "If the folder already holds a cluster, that cluster starts again with its data and settings.");
  return [arguments, options] { return up(arguments, *options); };
}

Action define_down(Arguments& arguments) {
  auto dir = std::make_shared<std::string>(UpOptions().dir);
  arguments.optional("--dir", *dir, "The folder that was given to quorate up");
  return [dir] {
    LocalCluster cluster = LocalCluster::open(*dir);
    const auto running = std::ranges::count_if(cluster.nodes(), LocalCluster::running);
    tools::dismiss(*dir);
    cluster.find_processes();
    cluster.down();
    fmt::print("Stopped {} of {} nodes. The data stays in {}.\n", running, cluster.nodes().size(), *dir);
    return 0;
  };
}

const Subcommand kUp("up", "Start a cluster on this machine", define_up);
const Subcommand kDown("down", "Stop a cluster that quorate up started", define_down);

}  // namespace
}  // namespace quorate::cli
