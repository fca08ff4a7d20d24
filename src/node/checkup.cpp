#include "node/checkup.h"

#include <fmt/format.h>

#include "node/server.h"

namespace quorate::node {
namespace {

using Reach = Health::Reach;

constexpr Duration kRemembered = 5s;

// Why the node's shard takes no writes, unless an election is about to mend that.
std::string shard_trouble(const Server& server) {
  const cluster::Routing& routing = server.router.routing();
  const replication::View* const view = server.replica.view();
  if (view == nullptr || view->slots.empty()) return {};
  if (server.replica.leading() && view->in_sync.size() < view->min_copies)
    return fmt::format("refuses writes until shard {} has {} copies in sync", view->shard.value,
                       view->min_copies);
  for (const cluster::Routing::Shard& shard : routing.shards) {
    if (shard.id == view->shard && shard.state == cluster::Routing::Shard::State::kDown)
      return fmt::format("is in shard {}, which is down; quorate status says why", shard.id.value);
  }
  return {};
}

}  // namespace

bool Checkup::Recent::grew(std::uint64_t count, Instant now) {
  if (count > std::exchange(seen_, count)) until_ = now + kRemembered;
  return now < until_;
}

void Checkup::run(Server& server, Instant now) {
  check_limits(server, now);
  check_copy(server, now);
  const std::vector<std::string>& differences = server.service.router.routing().differing_settings;
  server.health.set("settings",
                    differences.empty() ? "" : fmt::format("sees that {}", fmt::join(differences, "; ")),
                    Reach::kNode);
  server.overruled.remind();
  publish(server);
}

void Checkup::publish(Server& server) {
  using cluster::Vitals;
  const Settings& settings = server.settings;
  Vitals vitals{.node_timeout_ms = static_cast<std::uint64_t>(to_millis(settings.node_timeout)),
                .maxmemory = settings.maxmemory};
  for (const auto& [kind, problem] : server.health.problems()) {
    if (problem.reach == Reach::kNode || vitals.problems.size() == Vitals::kMaxProblems) continue;
    const bool refuses_clients = kind == "memory" || kind == "clients";
    vitals.problems.push_back({kind, problem.text.substr(0, Vitals::kMaxText), refuses_clients});
  }
  if (std::exchange(published_, vitals) != vitals) server.bus.set_vitals(std::move(vitals));
}

void Checkup::check_limits(Server& server, Instant now) {
  const auto& errors = server.executor.errors();
  const auto refused = errors.find("OOM");
  const bool refusing = out_of_memory_.grew(refused == errors.end() ? 0 : refused->second, now);
  const bool full =
      refusing || (server.replica.leading() && server.out_of_memory() && !server.executor.can_make_room());
  server.health.set("memory", full ? "has reached maxmemory, and refuses writes with OOM" : "");
  server.health.set("clients", rejected_.grew(server.stats.connections_rejected, now)
                                   ? "has reached its limit of connections, and refuses new ones"
                                   : "");
  server.health.set("client-memory", shed_.grew(server.stats.clients_closed_for_memory, now)
                                         ? "closes clients whose buffers outgrow its limits"
                                         : "");
}

void Checkup::check_copy(Server& server, Instant now) {
  const std::string failure = server.store->disk().failure();
  server.health.set("disk", failure.empty() ? "" : "cannot write its log: " + failure, Reach::kNode);
  server.health.set("snapshot", failed_snapshots_.grew(server.replica.stats().counters.snapshot_failures, now)
                                    ? "cannot write a snapshot, so its log keeps growing"
                                    : "");
  server.health.set("shard", shard_trouble(server), Reach::kNode);
}

}  // namespace quorate::node
