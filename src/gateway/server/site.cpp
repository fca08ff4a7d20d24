#include "gateway/server/site.h"

#include <algorithm>
#include <ctime>

#include "memory/metrics.h"
#include "net/exposition.h"
#include "net/http.h"

namespace quorate::gateway {
namespace {

std::string metrics(const Site& site) {
  const Gateway& gateway = site.gateway;
  const Stats& stats = gateway.stats();
  net::Exposition out;
  out.family("gateway_info", "Always 1. The labels describe the gateway.");
  out.sample(net::label("id", gateway.id()) + ',' + net::label("version", site.options.version), 1);
  out.add("gateway_ready", "1 if it is in touch with the cluster.", gateway.ready());
  out.add("gateway_cpu_seconds_total", "Processor time.", static_cast<double>(std::clock()) / CLOCKS_PER_SEC);
  out.add("gateway_io_threads", "Threads that read and write sockets for the main one.", site.io_threads);
  out.add("gateway_clients", "Open client connections.", gateway.clients().open());
  out.add("gateway_connections_total", "Client connections.", "outcome",
          {{"accepted", stats.connections}, {"rejected", stats.rejected}});
  out.add("gateway_memory_clients_bytes", "Memory held for clients.", gateway.clients().memory());
  memory::add_metrics(site.budget, "gateway_", out);
  out.add("gateway_clients_closed_for_memory_total", "Clients closed for holding too much.",
          stats.clients_closed_for_memory);
  out.add("gateway_logins_being_checked", "Logins that wait for a node's verdict.",
          gateway.logins_being_checked());
  out.add("gateway_commands_total", "Commands read from clients.", stats.commands);
  out.add("gateway_requests_waiting", "Requests that wait for a shard or a link.",
          gateway.waiting_requests());
  out.add("gateway_requests_resent_total", "Sends of a request after its first.", stats.resends);
  out.add("gateway_requests_delayed_total", "Requests that met a fault and were answered all the same.",
          stats.delayed);
  out.add("gateway_delay_seconds_total", "Time that faults cost those requests.",
          std::chrono::duration<double>(stats.delay).count());
  out.add("gateway_requests_failed_total", "Requests that the gateway gave up on.", "outcome",
          {{"refused", stats.refused}, {"in-doubt", stats.in_doubt}});
  out.add("gateway_requests_abandoned_total", "Requests that it gave up on because their client had hung up.",
          stats.abandoned);
  out.add("gateway_requests_shed_total", "Requests that it refused because its own thread was overloaded.",
          stats.shed);
  out.add("gateway_links", "Connections to nodes.", gateway.links());
  out.add("gateway_detours", "Primaries that it reaches only through another node.", gateway.detours());
  out.add("gateway_links_lost_total", "Links that ended with requests in flight.", stats.links_lost);
  out.add("gateway_map_updates_total", "Maps fetched, and changes that nodes pushed.", "kind",
          {{"fetch", stats.map_fetches}, {"push", stats.map_pushes}});
  const ShardMap& map = gateway.map();
  const auto shards = [&](Shard::State state) -> std::uint64_t {
    return std::ranges::count_if(map.active(), [&](ShardIndex shard) { return map[shard].state == state; });
  };
  using enum Shard::State;
  out.add("gateway_shards", "Shards by state, as the gateway knows them.", "state",
          {{"serving", shards(kServing)}, {"electing", shards(kElecting)}, {"down", shards(kDown)}});
  return std::move(out.text);
}

// The page names clients and users, as SLOWLOG GET does. It is empty until a node has judged the login.
std::optional<net::http::Response> report_slow(const net::http::Request& request,
                                               const std::shared_ptr<Login>& login, Instant asked_at,
                                               const Site& site) {
  const Parts& parts = site.gateway.clients().parts();
  if (!parts.logins.judge(login, asked_at)) return std::nullopt;
  if (login->reason == resp::Reason::kNoAuth || login->reason == resp::Reason::kWrongPass)
    return net::http::demand_login();
  if (!login->accepted()) return {{HTTP_STATUS_SERVICE_UNAVAILABLE, login->refusal + '\n'}};
  if ((login->user.empty() || login->needs_no_password) && !request.is_addressed_to(site.own_name))
    return net::http::refuse_foreign_name();
  const commands::Command& needed = *parts.table.find_full_name("slowlog|get");
  if (!login->rights.deny(needed)) return {{HTTP_STATUS_OK, site.slow_log.text()}};
  return {{HTTP_STATUS_FORBIDDEN,
           resp::Refusal(resp::Reason::kCommandDenied, {login->name(), needed.name}).text + '\n'}};
}

net::http::Response report_open_page(const net::http::Request& request, const Site& site) {
  if (request.status == net::http::Request::Status::kMalformed)
    return {HTTP_STATUS_BAD_REQUEST, "The request is malformed, or too long\n"};
  if (request.path == "/live") return {HTTP_STATUS_OK, "live\n"};
  if (request.path == "/ready") return report_readiness(site);
  if (request.path == "/metrics") return report_metrics(site);
  return {HTTP_STATUS_NOT_FOUND, "Not found. Try /metrics, /slow, /live or /ready\n"};
}

}  // namespace

net::http::Response report_readiness(const Site& site) {
  if (site.gateway.ready()) return {HTTP_STATUS_OK, "ready\n"};
  return {HTTP_STATUS_SERVICE_UNAVAILABLE, "not in touch with the cluster\n"};
}

net::http::Response report_metrics(const Site& site) {
  return {HTTP_STATUS_OK, metrics(site), "text/plain; version=0.0.4"};
}

Sockets::HttpAnswer serve_http(const net::http::Request& request, const Site& site) {
  if (request.path != "/slow") return [response = report_open_page(request, site)] { return response; };
  const Parts& parts = site.gateway.clients().parts();
  const auto [user, password] = request.login.value_or(net::http::Request::Login());
  return std::bind_front(report_slow, request,
                         parts.logins.find(request.login && user.empty() ? "default" : user, password),
                         parts.dialler.host.now(), site);
}

}  // namespace quorate::gateway
