#include "tools/migrate/servers.h"

#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <thread>

#include "client/fan_out.h"
#include "os/clock.h"

namespace quorate::migrate {
namespace {

// Each sentinel publishes its word every 2 s.
constexpr Duration kSentinelSilence = 10s;
// As a failover ends, a sentinel closes its connections, and opens them again within a second.
constexpr Duration kSentinelReconnects = 1200ms;
constexpr Duration kTimeToReplicate = 2s;

}  // namespace

bool Sightings::is_up(const ClusterNode& node) {
  std::string& at_failure = last_pong_at_failure_[node.address];
  if (node.failed) at_failure = node.last_pong;
  return at_failure != node.last_pong;
}

void Servers::ask_once(const Address& address, Server& server) const try {
  server = {std::move(server.client), std::move(server.sightings)};
  if (!server.client) server.client.emplace(address, side_.access(), kInspectionTimeout);
  server.run = info(*server.client, "server")["run_id"];
  const Role role(*server.client);
  server.serves = !role.primary;
  if (!side_.clustered()) server.named = role.replicas;
  if (!side_.clustered() || !server.serves) return;
  for (const ClusterNode& node : nodes_of_cluster(*server.client)) {
    if (node.self) {
      server.serves = node.has_slots;
    } else if (server.sightings.is_up(node)) {
      server.named.push_back(node.address);
    } else {
      side_.known().add({node.address});
    }
  }
} catch (const client::Error& error) {
  server = {.sightings = std::move(server.sightings), .trouble = error.what()};
}

// A connection that was idle may have been closed, as Sentinel does when it changes a server's role.
void Servers::ask(const Address& address, Server& server) const {
  const bool was_idle = server.client.has_value();
  ask_once(address, server);
  if (was_idle && !server.client) ask_once(address, server);
}

void Servers::look() {
  std::set<Address> asked;
  for (std::vector<Address> due{side_.seed()}; !due.empty();) {
    for (const Address& address : due) servers_[address];
    client::fan_out(due.size(), [&](std::size_t index) { ask(due[index], servers_.at(due[index])); });
    for (const Address& address : due) side_.known().add(servers_.at(address).named);
    asked.insert(due.begin(), due.end());
    due = side_.known().all();
    std::erase_if(due, [&](const Address& address) { return asked.contains(address); });
  }
  for (const auto& [address, server] : servers_) {
    for (const Address& named : server.named) servers_.at(named).expected = true;
  }
}

Obstacles Servers::obstacles(std::size_t shards) const {
  Obstacles found;
  std::map<std::string, std::string> primaries;
  for (const auto& [address, server] : servers_) {
    if (server.serves) primaries.emplace(server.run, address.text());
    if (server.expected && !server.client) found.push_back("a server is out of reach: " + server.trouble);
  }
  if (primaries.size() != shards) {
    std::vector<std::string> names;
    for (const auto& [run, name] : primaries) names.push_back(name);
    found.push_back(
        fmt::format("{} servers act as primaries, in place of {}: {:.200}. Wait for the failover to end. If "
                    "a replica was "
                    "detached on purpose, stop it",
                    primaries.size(), shards, fmt::to_string(fmt::join(names, ", "))));
  }
  return found;
}

Obstacles Servers::await_replicas() {
  std::map<std::string, std::uint64_t> ends;  // By history.
  for (auto& [address, server] : servers_) {
    if (!server.serves) continue;
    auto stream = info(*server.client, "replication");
    ends[stream["master_replid"]] = number_in(stream["master_repl_offset"]);
  }
  Obstacles found;
  const Instant deadline = os::now() + kTimeToReplicate;
  for (auto& [address, server] : servers_) {
    const auto behind = [&client = server.client, &ends] {
      auto stream = info(*client, "replication");
      const auto end = ends.find(stream["master_replid"]);
      return stream["role"] != "master" &&
             (end == ends.end() || number_in(stream["master_repl_offset"]) < end->second);
    };
    if (!server.client || server.serves) continue;
    bool lacks = behind();
    for (; lacks && os::now() < deadline; lacks = behind()) std::this_thread::sleep_for(5ms);
    if (lacks)
      found.push_back(
          fmt::format("the target's replica {} lacks writes that its primary has", address.text()));
  }
  return found;
}

void close_connections(client::Client& server, absl::FunctionRef<bool(const std::string&)> chosen) {
  const std::string clients = server.demand({"CLIENT", "LIST"}).text;
  for (const absl::string_view line : absl::StrSplit(clients, '\n', absl::SkipEmpty())) {
    std::map<std::string, std::string> fields = absl::StrSplit(line, absl::ByAnyChar(" ="));
    if (chosen(fields["name"])) server.demand({"CLIENT", "KILL", "ID", fields["id"]});
  }
}

Obstacles sentinel_obstacles(const Side& side, bool followed) {
  if (side.clustered() || side.known().sentinel_heard_at() > os::now() - kSentinelSilence) return {};
  client::Client primary(side.shards().front().primary, side.access(), kInspectionTimeout);
  const auto unwatched = [&] {
    return primary.demand({"PUBSUB", "NUMSUB", std::string(kSentinelChannel)}).elements.at(1).integer == 0;
  };
  std::atomic<bool>& was_unwatched = side.known().unwatched;
  if (!was_unwatched && unwatched()) std::this_thread::sleep_for(kSentinelReconnects);
  was_unwatched = unwatched();
  if (was_unwatched) return {};
  if (!followed) {
    primary.demand({"SUBSCRIBE", std::string(kSentinelChannel)});
    side.known().sentinel_said(primary.receive().elements.at(2).text);
    return {};
  }
  return {fmt::format("Sentinel watches {}, and has not said lately which server is the primary",
                      primary.address().text())};
}

}  // namespace quorate::migrate
