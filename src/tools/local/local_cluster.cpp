#include "tools/local/local_cluster.h"

#include <absl/strings/match.h>
#include <fmt/core.h>

#include <csignal>
#include <fstream>
#include <map>

#include "client/retry.h"
#include "tools/admin/admin.h"
#include "tools/admin/create.h"
#include "tools/local/process.h"

namespace quorate::tools {
namespace fs = std::filesystem;
namespace {

constexpr std::size_t kSeeds = 3;
constexpr Duration kStopTimeout = 60s;

using Settings = std::map<std::string, std::string>;

Settings merge(const std::vector<std::string>& assignments, Settings settings = {}) {
  for (const std::string& assignment : assignments) {
    const std::size_t equals = assignment.find('=');
    if (equals == 0 || equals == std::string::npos) {
      throw std::runtime_error("expected NAME=VALUE, not '" + assignment + "'");
    }
    settings[assignment.substr(0, equals)] = assignment.substr(equals + 1);
  }
  return settings;
}

client::Access access_for(const LocalPlan& plan) {
  Settings settings = merge(plan.settings);
  const char* const inherited = std::getenv("QUORATE_TLS");
  const std::string tls = settings.contains("tls") ? settings["tls"] : inherited != nullptr ? inherited : "";
  client::Access access = client::Access::load({.password_file = settings["password-file"],
                                                .tls_ca_file = settings["tls-ca-file"],
                                                .tls_cert_file = settings["tls-cert-file"],
                                                .tls_key_file = settings["tls-key-file"]});
  if (!absl::EqualsIgnoreCase(tls, "all") && !absl::EqualsIgnoreCase(tls, "clients"))
    access.credentials = access.credentials.without_tls();
  return access;
}

std::vector<LocalNode> lay_out(const LocalPlan& plan) {
  if (plan.port + plan.nodes() + kBusPortOffset > 65536) {
    throw std::runtime_error(fmt::format("{} nodes from port {} leave no room for their bus ports, {} higher",
                                         plan.nodes(), plan.port, kBusPortOffset));
  }
  std::vector<LocalNode> nodes;
  for (unsigned index = 0; index < plan.nodes(); ++index) {
    const auto port = static_cast<std::uint16_t>(plan.port + index);
    nodes.push_back({.address = {"127.0.0.1", port},
                     .rack = fmt::format("rack-{}", index / std::max(plan.zones, 1U) % plan.racks + 1),
                     .zone = plan.zones == 0 ? "" : fmt::format("zone-{}", index % plan.zones + 1),
                     .dir = fs::weakly_canonical(fs::absolute(plan.dir)) / fmt::format("node-{}", port)});
  }
  return nodes;
}

// Readers never see half a file.
void write_json(const fs::path& path, const Json& json) {
  const fs::path draft = path.string() + ".new";
  if (!(std::ofstream(draft) << json.dump(2) << std::endl)) {
    throw std::system_error(errno, std::generic_category(), "writing " + draft.string());
  }
  fs::rename(draft, path);
}

}  // namespace

LocalCluster::LocalCluster(LocalPlan plan) : LocalCluster(plan, lay_out(plan), false) {}

LocalCluster::LocalCluster(LocalPlan plan, std::vector<LocalNode> nodes, bool formed)
    : plan_(std::move(plan)), nodes_(std::move(nodes)), formed_(formed) {}

bool LocalCluster::exists(const fs::path& dir) { return fs::exists(dir / "launch.json"); }

LocalCluster LocalCluster::open(const fs::path& dir) try {
  if (!exists(dir)) throw std::runtime_error(dir.string() + " holds no cluster made by quorate up");
  const Json launch = Json::parse(std::ifstream(dir / "launch.json"));
  const LocalPlan plan{dir,
                       launch.at("shards"),
                       launch.at("replicas"),
                       launch.at("racks"),
                       launch.value("zones", 0U),
                       launch.at("spares"),
                       launch.at("port"),
                       launch.at("settings")};
  std::vector<LocalNode> nodes;
  for (const Json& node : Json::parse(std::ifstream(dir / "nodes.json"))) {
    // The folder may have been moved or copied since the file was written.
    const fs::path folder = fs::canonical(dir) / fs::path(node.at("dir")).filename();
    nodes.push_back(
        {node.at("id"), {node.at("host"), node.at("port")}, node.at("rack"), node.value("zone", ""), folder});
  }
  LocalCluster cluster(plan, std::move(nodes), launch.at("formed"));
  cluster.find_processes();
  return cluster;
} catch (const Json::exception& error) {
  throw std::runtime_error("nodes.json or launch.json in " + dir.string() + " is damaged: " + error.what());
}

void LocalCluster::find_processes() {
  std::map<fs::path, pid_t> pids = running_nodes();
  for (LocalNode& node : nodes_) node.pid = pids[node.dir];
}

void LocalCluster::save() const {
  Json list = Json::array();
  for (const LocalNode& node : nodes_) {
    list.push_back({{"id", node.id},
                    {"host", node.address.host},
                    {"port", node.address.port},
                    {"rack", node.rack},
                    {"pid", node.pid},
                    {"dir", node.dir.string()}});
    if (!node.zone.empty()) list.back()["zone"] = node.zone;
  }
  write_json(plan_.dir / "nodes.json", list);
  write_json(plan_.dir / "launch.json", {{"shards", plan_.shards},
                                         {"replicas", plan_.replicas},
                                         {"racks", plan_.racks},
                                         {"zones", plan_.zones},
                                         {"spares", plan_.spares},
                                         {"port", plan_.port},
                                         {"settings", plan_.settings},
                                         {"formed", formed_}});
}

void LocalCluster::up(Duration timeout) {
  access_ = access_for(plan_);
  std::vector<Address> addresses;
  for (LocalNode& node : nodes_) {
    if (!running(node)) start(node);
    addresses.push_back(node.address);
  }
  save();
  for (LocalNode& node : nodes_) await(node, timeout);
  if (!formed_) create_cluster(addresses, plan_.shards, plan_.replicas, access_, timeout);
  formed_ = true;
  save();
  wait_until_serving(addresses, access_, timeout);
}

void LocalCluster::down() {
  for (LocalNode& node : nodes_) {
    if (!running(node)) continue;
    ::kill(node.pid, SIGINT);
    ::kill(node.pid, SIGCONT);
  }
  const Instant deadline = os::now() + kStopTimeout;
  for (LocalNode& node : nodes_) {
    if (node.pid != 0 && wait_for_exit(node.pid, std::max(deadline - os::now(), Duration::zero())))
      node.pid = 0;
    kill(node);
  }
}

void LocalCluster::start(LocalNode& node) {
  Settings settings{{"port", std::to_string(node.address.port)}, {"rack", node.rack}, {"host", node.rack}};
  if (!node.zone.empty()) {
    settings["zone"] = node.zone;
    settings["host"] = node.zone + '/' + node.rack;
  }
  settings = merge(node.settings, merge(plan_.settings, settings));

  std::vector<std::string> command = node.wrapper;
  command.insert(command.end(), {plan_.program, "node", "--dir", node.dir});
  for (const auto& [name, value] : settings) command.insert(command.end(), {"--" + name, value});
  for (std::size_t index = 0, seeds = 0; index < nodes_.size() && seeds < kSeeds; ++index) {
    if (nodes_[index].address == node.address) continue;
    command.insert(command.end(), {"--join", nodes_[index].address.text()});
    ++seeds;
  }
  fs::create_directories(plan_.dir);
  node.pid = spawn(command, node.log(), tied_);
}

void LocalCluster::await(LocalNode& node, Duration timeout) {
  client::retry_until(os::now() + timeout, [&] {
    if (!running(node)) {
      throw std::runtime_error(fmt::format("the node on port {} stopped: {}\nIts log is {}",
                                           node.address.port, last_line(node.log()), node.log().string()));
    }
    client::Client client(node.address, access_, 2s);
    // Another server may hold the port, in which case our node is about to give up.
    if (client.demand({"INFO", "server"}).text.find(fmt::format("process_id:{}\r", node.pid)) ==
        std::string::npos) {
      throw client::RefusedError(fmt::format("another server listens on port {}", node.address.port));
    }
    const Json description = administer(client, "NODE");
    node.id = description.at("id");
    if (!description.at("cluster").is_null()) formed_ = true;
  });
}

void LocalCluster::kill(LocalNode& node) {
  if (!running(node)) return;
  ::kill(node.pid, SIGKILL);
  wait_for_exit(std::exchange(node.pid, 0), kStopTimeout);
}

bool LocalCluster::running(LocalNode& node) {
  if (node.pid != 0 && wait_for_exit(node.pid, 0s)) node.pid = 0;
  return node.pid != 0;
}

}  // namespace quorate::tools
