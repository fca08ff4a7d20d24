// INFO.
#include <fmt/format.h>
#include <sys/resource.h>

#include <algorithm>

#include "commands/tracker.h"
#include "node/commands/families.h"
#include "node/figures.h"
#include "node/memory.h"
#include "os/cluster_time.h"

namespace quorate::node {
namespace {

using namespace commands;  // NOLINT(google-build-using-namespace)
using Phase = replication::Status::Phase;

const FamilyParts::Info& info_parts(const Call& call) { return families_of(call).info; }

struct Page {
  template <typename Value>
  void add(std::string_view name, const Value& value) {
    fmt::format_to(std::back_inserter(text), "{}:{}\r\n", name, value);
  }
  void add(std::string_view name, bool value) { add(name, value ? 1 : 0); }
  void add_size(std::string_view name, std::uint64_t bytes) {
    add(name, bytes);
    add(fmt::format("{}_human", name), fmt::format("{:.2f}M", static_cast<double>(bytes) / (1 << 20)));
  }

  // A count since the last CONFIG RESETSTAT. The counter itself goes on, so that metrics never run backwards.
  void add_total(std::string_view name, std::uint64_t count) {
    std::uint64_t& start = totals_at_reset[name];
    if (resetting) start = count;
    add(name, count - start);
  }

  std::map<std::string_view, std::uint64_t>& totals_at_reset;
  bool resetting = false;
  std::string text;
  SlotSet slots = SlotSet::all();  // Whose keys count.
};

void server_section(const Figures& node, Page& page) {
  const long long uptime = to_millis(node.uptime) / 1000;
  page.add("redis_version", kRedisVersion);
  page.add("server_name", "quorate");
  page.add("quorate_version", node.version);
  page.add("redis_mode", "cluster");
  page.add("os", "Linux");
  page.add("arch_bits", 64);
  page.add("multiplexing_api", node.io);
  page.add("process_id", ::getpid());
  page.add("run_id", fmt::format("{:040x}", node.run_id));
  page.add("tcp_port", node.settings.port);
  page.add("server_time_usec", os::cluster_micros());
  page.add("machine_time_usec", os::unix_micros());
  page.add("uptime_in_seconds", uptime);
  page.add("uptime_in_days", uptime / 86400);
  page.add("availability_zone", node.settings.zone.empty() ? node.settings.rack : node.settings.zone);
}

void clients_section(const Figures& node, Page& page) {
  const Executor::Counts& counts = node.counts;
  page.add("connected_clients", node.clients);
  page.add("connected_gateways", node.gateways);
  page.add("gateway_sessions", node.data.sessions().sessions().size());
  page.add("gateway_reply_bytes", node.data.sessions().bytes());
  page.add("maxclients", node.clients_limit);
  page.add("blocked_clients", counts.blocked_clients + node.clients_deferred);
  page.add("tracking_clients", node.executor.tracker().clients());
  page.add("total_blocking_keys", counts.blocking_keys);
  page.add("total_blocking_keys_on_nokey", counts.blocking_keys_on_deletion);
  page.add("watching_clients", counts.watching_clients);
  page.add("total_watched_keys", counts.watched_keys);
}

void memory_section(const Figures& node, Page& page) {
  const std::size_t used = keyspace::Keyspace::used_bytes();
  page.add_size("used_memory", used);
  page.add_size("used_memory_rss", resident_memory());
  page.add_size("used_memory_peak", std::max(used, node.stats.peak_memory));
  page.add("allocator_frag_bytes", keyspace::heap.wasted_bytes());
  page.add("active_defrag_running", node.defragmenting);
  page.add("active_defrag_hits", node.items_defragmented);
  const commands::Executor::Counts& counts = node.counts;
  page.add_size("used_memory_lua", counts.script_memory);
  page.add("number_of_cached_scripts", counts.scripts);
  page.add_size("maxmemory", node.settings.maxmemory);
  page.add("maxmemory_policy", node.settings.maxmemory_policy());
  page.add("mem_clients_normal", node.client_bytes);
  page.add("mem_replication_backlog", node.copy.backlog_bytes);
  const memory::Budget& budget = node.budget;
  page.add_size("budget_total", budget.total());
  page.add_size("budget_used", budget.used());
  page.add_size("budget_room", std::min(budget.room(), budget.total()));
  for (const auto& [name, bytes] : budget.parts()) page.add(fmt::format("budget_{}", name), bytes);
}

void persistence_section(const Figures& node, Page& page) {
  const replication::Stats& copy = node.copy;
  page.add("loading", 0);  // A node that reads its disk redirects clients, so they need not wait for it.
  page.add("reading_disk", copy.status.phase == Phase::kLoading);
  page.add("ack_after", require_setting("ack-after").show(node.settings));
  page.add("aof_enabled", 1);
  page.add("aof_rewrite_in_progress", copy.writing_snapshot);
  page.add("aof_rewrites", copy.counters.snapshots);
  page.add("aof_last_write_status", copy.status.disk_failing ? "err" : "ok");
  page.add("aof_current_size", copy.log_bytes);
  page.add("rdb_bgsave_in_progress", copy.writing_snapshot);
  page.add("rdb_last_save_time", node.stats.last_snapshot_micros / 1'000'000);
  page.add("snapshot_failures", copy.counters.snapshot_failures);
  page.add("vote_syncs", node.stats.bus.table_syncs.load());
  page.add("vote_sync_failures", node.stats.bus.table_failures.load());
}

void stats_section(const Figures& node, Page& page) {
  std::uint64_t errors = 0;
  for (const auto& [code, count] : node.executor.errors()) errors += count;
  page.add("total_error_replies", errors);
  const Stats& stats = node.stats;
  const Executor::Counts& counts = node.counts;
  const replication::Counters copy = node.copy.counters;
  page.add_total("total_connections_received", stats.connections_accepted);
  page.add_total("total_commands_processed", stats.commands);
  page.add("instantaneous_ops_per_sec", stats.commands_per_second);
  page.add_total("total_net_input_bytes", stats.client_bytes_in);
  page.add_total("total_net_output_bytes", stats.client_bytes_out);
  page.add_total("total_net_repl_input_bytes", stats.link_bytes_in);
  page.add_total("total_net_repl_output_bytes", stats.link_bytes_out);
  page.add_total("rejected_connections", stats.connections_rejected);
  page.add_total("sync_full", copy.full_catch_ups);
  page.add_total("sync_partial_ok", copy.partial_catch_ups);
  page.add_total("expired_keys", node.data.expired_keys());
  page.add_total("evicted_keys", node.data.evicted_keys());
  page.add_total("evicted_clients", stats.clients_closed_for_memory);
  page.add("pubsub_channels", counts.channels);
  page.add("pubsub_patterns", counts.patterns);
  page.add("pubsubshard_channels", counts.shard_channels);
  page.add_total("pubsub_messages_dropped", stats.broadcasts_dropped);
  page.add("tracking_total_keys", node.executor.tracker().table().keys());
  page.add("tracking_total_items", node.executor.tracker().table().items());
  page.add("tracking_total_prefixes", node.executor.tracker().prefixes());
  page.add_total("eventloop_cycles", node.loop_turns);
  page.add_total("confirmation_rounds", copy.rounds);
  page.add("confirmation_wait_p50_usec", stats.confirmation_wait.quantile(0.5).count());
  page.add("confirmation_wait_p99_usec", stats.confirmation_wait.quantile(0.99).count());
  page.add_total("requests_held", stats.requests_held);
  page.add_total("requests_redirected", stats.redirects);
  page.add_total("reads_forwarded", stats.reads_forwarded);
  page.add_total("requests_refused", stats.refusals);
  page.add_total("requests_in_doubt", stats.in_doubt);
  page.add_total("bus_bytes_sent", stats.bus.bytes_sent.load());
  page.add_total("bus_bytes_received", stats.bus.bytes_received.load());
  page.add_total("bus_datagrams_rejected", stats.bus.datagrams_rejected.load());
  page.add_total("links_rejected", stats.links_rejected);
}

void replication_section(const Figures& node, Page& page) {
  const replication::Stats& copy = node.copy;
  const replication::View* const view = node.view;
  const bool follows = view != nullptr && !node.leading;
  page.add("role", follows ? "slave" : "master");
  if (node.pair) {
    page.add("standby_role", node.pair->role);
    page.add("standby_lag_ms", node.pair->lag ? to_millis(*node.pair->lag) : -1);
  }
  if (follows) {
    page.add("master_host", view->primary_address.host);
    page.add("master_port", view->primary_address.port);
    const bool up = copy.status.phase == Phase::kFollowing;
    const std::optional<Instant> seen = node.stats.last_seen_following;
    page.add("master_link_status", up ? "up" : "down");
    page.add("master_last_io_seconds_ago", up ? 0 : -1);
    if (!up) page.add("master_link_down_since_seconds", seen ? to_millis(os::now() - *seen) / 1000 : -1);
    page.add("master_sync_in_progress", copy.status.phase == Phase::kRebuilding);
    page.add("slave_repl_offset", copy.applied.value);
  }
  page.add("connected_slaves", std::ranges::count(copy.followers, true, &replication::FollowerStats::linked));
  int index = 0;
  for (const replication::FollowerStats& follower : copy.followers) {
    if (!follower.linked) continue;
    const Address address = node.router.address_of(follower.member.node);
    page.add(fmt::format("slave{}", index++),
             fmt::format("ip={},port={},state={},offset={},lag=0", address.host, address.port,
                         follower.in_sync ? "online" : "send_bulk", follower.acknowledged.value));
  }
  page.add("master_repl_offset", copy.applied.value);
  page.add("in_sync_copies", view != nullptr ? view->in_sync.size() : 0);
}

void cpu_section(const Figures& /*node*/, Page& page) {
  rusage usage{};
  ::getrusage(RUSAGE_SELF, &usage);
  page.add("used_cpu_sys", fmt::format("{}.{:06}", usage.ru_stime.tv_sec, usage.ru_stime.tv_usec));
  page.add("used_cpu_user", fmt::format("{}.{:06}", usage.ru_utime.tv_sec, usage.ru_utime.tv_usec));
}

void commandstats_section(const Figures& node, Page& page) {
  for (const Command& command : node.executor.commands()) {
    const CommandStats& counted = node.executor.stats()[command.id];
    if (counted.calls + counted.rejected == 0) continue;
    const std::uint64_t micros = node.stats.command_time[command.id].total_micros;
    page.add(
        fmt::format("cmdstat_{}", command.name),
        fmt::format(
            "calls={},usec={},usec_per_call={:.2f},rejected_calls={},failed_calls={}", counted.calls, micros,
            static_cast<double>(micros) / static_cast<double>(std::max<std::uint64_t>(counted.calls, 1)),
            counted.rejected, counted.failed));
  }
}

void latencystats_section(const Figures& node, Page& page) {
  for (const Command& command : node.executor.commands()) {
    const Histogram& times = node.stats.command_time[command.id];
    if (times.count() == 0) continue;
    page.add(fmt::format("latency_percentiles_usec_{}", command.name),
             fmt::format("p50={},p99={},p99.9={}", times.quantile(0.5).count(), times.quantile(0.99).count(),
                         times.quantile(0.999).count()));
  }
}

void cluster_section(const Figures& /*node*/, Page& page) { page.add("cluster_enabled", 1); }

void errorstats_section(const Figures& node, Page& page) {
  for (const auto& [code, count] : node.executor.errors()) {
    page.add("errorstat_" + code, fmt::format("count={}", count));
  }
}

void keyspace_section(const Figures& node, Page& page) {
  const keyspace::Keyspace::Counts counts = node.data.counts(page.slots);
  if (counts.keys > 0)
    page.add("db0", fmt::format("keys={},expires={},avg_ttl=0", counts.keys, counts.expiring));
}

struct Section {
  std::string_view title;
  void (*write)(const Figures&, Page&);
  bool by_default = true;
};

constexpr Section kSections[] = {
    {"Server", server_section},
    {"Clients", clients_section},
    {"Memory", memory_section},
    {"Persistence", persistence_section},
    {"Stats", stats_section},
    {"Replication", replication_section},
    {"CPU", cpu_section},
    {"Commandstats", commandstats_section, false},
    {"Latencystats", latencystats_section, false},
    {"Errorstats", errorstats_section},
    {"Cluster", cluster_section},
    {"Keyspace", keyspace_section},
};

void info(Call& call) {
  const Figures node = info_parts(call).figures();
  Page page{info_parts(call).stats.totals_at_reset};
  const Expectation* const expected = call.session.expectation.get();
  if (expected != nullptr && expected->in_force && !expected->slots.empty()) page.slots = expected->slots;
  for (const Section& section : kSections) {
    const auto asks = [&](std::string_view word) {
      return glob_match(section.title, word, true) || is_word(word, "all") || is_word(word, "everything") ||
             (section.by_default && is_word(word, "default"));
    };
    if (call.size() == 1 ? !section.by_default : std::ranges::none_of(call.args.subspan(1), asks)) continue;
    page.text += fmt::format("{}# {}\r\n", page.text.empty() ? "" : "\r\n", section.title);
    section.write(node, page);
  }
  call.reply.verbatim(page.text);
}

// Redis's names, for the figures that mean something here.
void memory_stats(Call& call) {
  const Figures node = info_parts(call).figures();
  const std::size_t data = keyspace::Keyspace::used_bytes();
  const std::size_t keys = node.data.counts().keys;
  const std::size_t backlog = node.copy.backlog_bytes;
  const std::size_t scripts = node.counts.script_memory;
  const std::size_t overhead = backlog + scripts + node.client_bytes;
  const std::pair<std::string_view, std::size_t> figures[] = {
      {"peak.allocated", std::max(data, node.stats.peak_memory) + overhead},
      {"total.allocated", data + overhead},
      {"replication.backlog", backlog},
      {"clients.normal", node.client_bytes},
      {"lua.caches", scripts},
      {"overhead.total", overhead},
      {"keys.count", keys},
      {"keys.bytes-per-key", keys == 0 ? 0 : data / keys},
      {"dataset.bytes", data},
      {"allocator.resident", resident_memory()},
      {"allocator-fragmentation.bytes", keyspace::heap.wasted_bytes()},
  };
  call.reply.map(std::size(figures));
  for (const auto& [name, figure] : figures) {
    call.reply.bulk(name);
    call.reply.integer(static_cast<std::int64_t>(figure));
  }
}

constexpr Command kInfoCommands[] = {
    {"info", -1, kDangerous, Group::kServer, kNoKeys, info, "[section ...]", "Returns this node's figures."},
    {"memory|stats", 2, 0, Group::kServer, kNoKeys, memory_stats, "", "Says what this node's memory holds."},
};

}  // namespace

void reset_info_totals(const Call& call) {
  Page page{info_parts(call).stats.totals_at_reset, true};
  stats_section(info_parts(call).figures(), page);
}

Family info_commands() { return kInfoCommands; }

}  // namespace quorate::node
