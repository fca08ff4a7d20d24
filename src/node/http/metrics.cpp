#include "node/http/metrics.h"

#include <absl/strings/str_replace.h>
#include <fmt/format.h>
#include <sys/resource.h>

#include <algorithm>

#include "commands/hot_keys.h"
#include "memory/metrics.h"
#include "net/exposition.h"
#include "node/memory.h"
#include "os/clock.h"

namespace quorate::node {
namespace {

using cluster::Routing;
using net::label;

double seconds(Duration duration) { return std::chrono::duration<double>(duration).count(); }

class Exposition : public net::Exposition {
 public:
  using net::Exposition::add;
  void add(std::string_view name, std::string_view help, const Histogram& histogram) {
    family(name, help, "histogram");
    std::uint64_t count = 0;
    for (std::size_t i = 0; i < Histogram::kBuckets; ++i) {
      const bool last = i + 1 == Histogram::kBuckets;
      sample(label("le", last ? "+Inf" : fmt::to_string(seconds(Histogram::bound(i)))),
             count += histogram.buckets[i], "_bucket");
    }
    sample("", seconds(Duration(histogram.total_micros)), "_sum");
    sample("", count, "_count");
  }
};

void add_process(Exposition& out, const Figures& node) {
  const Routing& routing = node.router.routing();
  const Routing::Node& self = routing.nodes[routing.self];
  out.family("node_info", "Always 1. The labels describe the node.");
  out.sample(fmt::format("{},{},{},{},{}", label("id", self.id.hex()),
                         label("cluster_id", fmt::format("{:016x}", routing.cluster.value)),
                         label("rack", self.rack), label("host", self.host), label("version", node.version)),
             1);
  out.family("problem", "1 for each kind of problem that this node has. Its log says more.");
  for (const auto& [kind, problem] : node.health.problems()) out.sample(label("kind", kind), 1);
  out.add("uptime_seconds", "Time since the process started.", seconds(node.uptime));
  out.family("certificate_expiry_seconds",
             "Unix time at which the node's TLS certificate or its chain expires.");
  if (const auto expiry = node.certificate_expiry) out.sample("", *expiry);
  rusage usage{};
  ::getrusage(RUSAGE_SELF, &usage);
  const auto time = [](timeval value) {
    return std::chrono::seconds(value.tv_sec) + Duration(value.tv_usec);
  };
  out.add("cpu_seconds_total", "Processor time of all threads.",
          seconds(time(usage.ru_utime) + time(usage.ru_stime)));
  out.add("memory_data_bytes", "Memory that holds data, which maxmemory bounds.",
          keyspace::Keyspace::used_bytes());
  out.add("memory_limit_bytes", "The setting maxmemory; 0 for none.", node.settings.maxmemory);
  out.add("memory_resident_bytes", "Resident memory of the process.", resident_memory());
  out.add("memory_clients_bytes", "Memory held for clients.", node.client_bytes);
  memory::add_metrics(node.budget, "", out);
  const keyspace::Keyspace::Counts counts = node.data.counts();
  out.add("keys", "Keys in the shard's slots.", counts.keys);
  out.add("keys_expiring", "Keys with a deadline.", counts.expiring);
  out.add("keys_expired_total", "Keys that this node expired as a primary.", node.data.expired_keys());
  out.add("keys_evicted_total", "Keys that this node deleted to make room.", node.data.evicted_keys());
  const commands::HotKeys::Report hot = node.executor.hot_keys().report(1, os::now());
  out.add("hottest_key_requests", "Requests a second for the busiest key, estimated.",
          hot.keys.empty() ? 0 : hot.keys[0].total());
  out.add("hottest_slot_requests", "Requests a second for the busiest slot, estimated.",
          hot.slots.empty() ? 0 : hot.slots[0].total());
}

void add_standby(Exposition& out, const Figures& node) {
  out.family("standby_role", "Always 1, at a primary of a cluster that has a standby or is one.");
  if (node.pair) out.sample(label("role", node.pair->role), 1);
  out.family("standby_lag_seconds", "The standby has every write of this shard that is older than this.");
  if (node.pair && node.pair->lag) out.sample("", seconds(*node.pair->lag));
}

void add_clients(Exposition& out, const Figures& node, UserNames names) {
  const Stats& stats = node.stats;
  out.add("clients", "Open client connections.", node.clients);
  out.add("clients_limit", "The most client connections.", node.clients_limit);
  out.add("connections_total", "Client connections.", "outcome",
          {{"accepted", stats.connections_accepted}, {"rejected", stats.connections_rejected}});
  out.add("clients_closed_for_memory_total", "Clients closed for holding too much.",
          stats.clients_closed_for_memory);
  out.add("client_bytes_total", "Bytes from and to clients.", "direction",
          {{"in", stats.client_bytes_in}, {"out", stats.client_bytes_out}});
  out.add("requests_held_total", "Requests that waited, unexecuted, for their slot.", stats.requests_held);
  out.add("reads_forwarded_total", "Reads, or pipelines of them, that this replica passed to its primary.",
          stats.reads_forwarded);
  out.add("requests_redirected_total", "Requests answered with MOVED.", stats.redirects);
  out.add("requests_refused_total", "Requests refused because their slot was not served.", stats.refusals);
  out.family("requests_shed_total",
             "Requests that this node or a gateway refused, since the shard was overloaded.");
  const std::string shard =
      label("shard", node.view != nullptr ? std::to_string(node.view->shard.value) : "");
  std::uint64_t shed = 0;
  for (const auto& [user, count] : stats.requests_shed) {
    shed += count;
    if (names == UserNames::kShown) out.sample(shard + "," + label("user", user), count);
  }
  if (names == UserNames::kHidden && shed != 0) out.sample(shard, shed);
  out.add("requests_in_doubt_total", "Requests answered with INDOUBT.", stats.in_doubt);
  out.add("published_messages_dropped_total", "PUBLISH messages dropped on a full link.",
          stats.broadcasts_dropped);
  out.family("errors_total", "Error replies of commands, by code.");
  // Prometheus sees no increase in a series that begins above zero.
  if (!node.executor.errors().contains("OOM")) out.sample(label("code", "OOM"), 0);
  for (const auto& [code, count] : node.executor.errors()) {
    // A script can make up a code of any bytes.
    if (std::ranges::all_of(code, [](char c) { return c > ' ' && c <= '~'; }))
      out.sample(label("code", code), count);
  }

  Histogram all;
  out.family("commands_total", "Commands run, by name.");
  for (const commands::Command& command : node.executor.commands()) {
    const Histogram& times = stats.command_time[command.id];
    std::ranges::transform(all.buckets, times.buckets, all.buckets.begin(), std::plus());
    all.total_micros += times.total_micros;
    if (times.count() != 0) out.sample(label("command", command.name), times.count());
  }
  out.family("command_seconds_total", "Time spent running commands, by name.");
  for (const commands::Command& command : node.executor.commands()) {
    const Histogram& times = stats.command_time[command.id];
    if (times.count() != 0) out.sample(label("command", command.name), seconds(Duration(times.total_micros)));
  }
  out.add("command_duration_seconds", "How long commands ran.", all);
  out.add("confirmation_wait_seconds", "How long replies then waited for every in-sync copy.",
          stats.confirmation_wait);
}

void add_copy(Exposition& out, const Figures& node) {
  const replication::Stats& copy = node.copy;
  const replication::View* const view = node.view;
  out.add("primary", "1 if this node leads a shard.", node.leading);
  const Routing& routing = node.router.routing();
  const Routing::Node& self = routing.nodes[routing.self];
  out.add("catching_up", "1 while this node is in a shard but not in sync.", self.shard && !self.in_sync);
  out.add("logger", "1 while this node syncs its shard's writes in place of a second full copy.",
          view != nullptr && view->logger && view->logger->node == self.id);
  out.family("shard_in_sync_copies", "In-sync copies of the shard, given by its primary.");
  if (node.leading) out.sample(label("shard", std::to_string(view->shard.value)), view->in_sync.size());
  out.family("slow_copy", "1 for each copy that this primary does without because it is slow.");
  for (const Routing::Node& peer : routing.nodes) {
    if (peer.slow.empty() || peer.shard != self.shard || !node.leading) continue;
    out.sample(fmt::format("{},{},{},{}", label("node", peer.address.text()), label("host", peer.host),
                           label("rack", peer.rack), label("symptom", peer.slow)),
               1);
  }
  std::uint64_t lag = 0;
  for (const replication::FollowerStats& follower : copy.followers) {
    if (follower.in_sync) lag = std::max(lag, copy.applied - std::min(copy.applied, follower.acknowledged));
  }
  out.add("replication_lag_bytes", "Stream that the slowest in-sync replica has yet to acknowledge.", lag);
  out.add("replication_backlog_bytes", "Stream held in memory.", copy.backlog_bytes);
  out.add("replication_rounds_total", "Rounds of confirmation.", copy.counters.rounds);
  out.add("link_bytes_total", "Bytes on links to other nodes.", "direction",
          {{"in", node.stats.link_bytes_in}, {"out", node.stats.link_bytes_out}});
  out.add("catch_ups_total", "Catch-ups served as a primary.", "kind",
          {{"full", copy.counters.full_catch_ups}, {"partial", copy.counters.partial_catch_ups}});

  out.add("disk_failing", "1 while the log cannot be written.", copy.status.disk_failing);
  out.add("disk_log_bytes", "Size of the log since the last snapshot.", copy.log_bytes);
  out.add("snapshots_total", "Snapshots written to disk.", "outcome",
          {{"saved", copy.counters.snapshots}, {"failed", copy.counters.snapshot_failures}});
  out.add("vote_syncs_total", "Syncs of the vote table.", "outcome",
          {{"saved", node.stats.bus.table_syncs}, {"failed", node.stats.bus.table_failures}});
  if (copy.disk_free_bytes)
    out.add("disk_free_bytes", "Space left on the folder's file system.", *copy.disk_free_bytes);
}

void add_cluster(Exposition& out, const Figures& node, bool out_of_touch) {
  const cluster::Stats& agent = node.agent;
  const Routing& routing = node.router.routing();
  // The map of a node that is out of touch is only the last that it heard. From there, every shard is down.
  const auto shards = [&](auto counts) -> std::uint64_t {
    return out_of_touch ? 0 : std::ranges::count_if(routing.shards, counts);
  };
  const auto serving_with = [&](std::size_t fewest, std::size_t too_many) {
    return shards([&](const Routing::Shard& shard) {
      const std::size_t copies = 1 + shard.replicas.size() + (shard.logged ? 1 : 0);
      return shard.state == Routing::Shard::State::kServing && copies >= fewest && copies < too_many;
    });
  };
  out.add("shards", "The cluster's shards by state, as this node knows them.", "state",
          {{"ok", serving_with(agent.copies, SIZE_MAX)},
           {"short", serving_with(agent.min_copies, agent.copies)},
           {"read-only", serving_with(0, agent.min_copies)},
           {"electing", shards([](auto& shard) { return shard.state == Routing::Shard::State::kElecting; })},
           {"down", routing.shards.size() -
                        shards([](auto& shard) { return shard.state != Routing::Shard::State::kDown; })}});
  const std::uint64_t failed = std::ranges::count(routing.nodes, true, &Routing::Node::failed);
  out.add("nodes", "The cluster's nodes by state, as this node knows them.", "state",
          {{"live", routing.nodes.size() - failed}, {"failed", failed}});
  out.add("config_epoch", "The highest config epoch that this node knows.", routing.current_epoch.value);
  out.add("roll_seats", "Seats on the roll of voters.", agent.seats);
  out.add("roll_seated", "1 if this node holds a seat.", agent.seated);
  out.add("suspicions_total", "Nodes that this node asked the voters to check.", agent.suspicions);
  out.add("fails_declared_total", "FAILs that this node declared.", agent.fails_declared);
  out.add("ballots_total", "Ballots that this node began.", agent.ballots);
  out.add("take_overs_total", "Elections that this node won, hand-overs included.", agent.take_overs);
  out.add("evictions_total", "Copies that this node took out of its in-sync set.", agent.evictions);
  out.add("roll_renewals_total", "Renewals of the roll that this node drove.", agent.renewals);

  const BusStats& bus = node.stats.bus;
  out.add("bus_bytes_total", "Bytes of probes, gossip and votes.", "direction",
          {{"in", bus.bytes_received}, {"out", bus.bytes_sent}});
  out.add("bus_datagrams_total", "Their datagrams.", "direction",
          {{"in", bus.datagrams_received}, {"out", bus.datagrams_sent}});
  out.add(
      "peer_rejections_total", "What was refused as forged, replayed or foreign.", "kind",
      {{"datagram", bus.datagrams_rejected + agent.datagrams_refused}, {"link", node.stats.links_rejected}});
}

}  // namespace

std::string metrics(const Figures& node, bool out_of_touch, UserNames names) {
  Exposition out;
  add_process(out, node);
  add_clients(out, node, names);
  add_standby(out, node);
  add_copy(out, node);
  add_cluster(out, node, out_of_touch);
  return std::move(out.text);
}

}  // namespace quorate::node
