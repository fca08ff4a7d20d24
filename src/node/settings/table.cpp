#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>
#include <fmt/core.h>

#include <algorithm>
#include <numeric>
#include <stdexcept>

#include "commands/notifier.h"
#include "node/memory_limits.h"
#include "node/settings/settings.h"

namespace quorate::node {
namespace {

using S = Settings;

// People write a list as "a:*, b:*". In "a:*,b:*" the comma could also be part of one name.
std::string without_list_commas(std::string_view list) {
  const std::string spaced = absl::StrReplaceAll(std::string(list), {{", ", " "}});
  if (absl::StrReplaceAll(spaced, {{"\\,", ""}}).find(',') == std::string::npos) return spaced;
  throw std::runtime_error(
      fmt::format("'{:.60}' has a comma with no space after it; put a space between two names, or write \\, "
                  "for a comma inside "
                  "one",
                  list));
}

using Addresses = Setting::Addresses;
using Bytes = Setting::Bytes;
using Choice = Setting::Choice;
using Count = Setting::Count;
using Switch = Setting::Switch;
using Text = Setting::Text;
using Time = Setting::Time;
constexpr auto kLive = Setting::Change::kLive;

constexpr Setting kSettings[] = {
    {"dir", Text{&S::dir}, "", "The node's folder, made if it is missing. Required."},
    {"port", Count{&S::port, 1, 65535}, "7000", "The port for clients."},
    {"bus-port", Count{&S::bus_port, 0, 65535}, "0",
     "The TCP and UDP port for other nodes. 0 for 10000 above `port`."},
    {"stand-in-port", Count{&S::stand_in_port, 0, 65535}, "0",
     "A second port for clients, which they are given for the slots of a shard that is down. 0 for any free "
     "one. Set it if a firewall or a container lets only chosen ports through."},
    {"http-port", Count{&S::http_port, 0, 65535}, "0",
     "A port that answers `/live`, `/ready` and `/metrics` in plain HTTP, with no login or certificate. 0 "
     "for none."},
    {"bind", Text{&S::bind}, "127.0.0.1",
     "The address to listen on. Any but loopback needs a cluster secret and a password."},
    {"announce", Text{&S::announce}, "",
     "The host, or host:port, given to clients and peers. If empty, the bound address, or the machine's name "
     "when that is a wildcard."},
    {"announce-bus", Text{&S::announce_bus}, "",
     "The host, port or host:port at which other nodes reach the bus, if that does not follow from "
     "`announce` and `bus-port`."},
    {"zone", Text{&S::zone}, "",
     "The zone. Copies and voters are spread over zones first, and then over racks and hosts."},
    {"primary-zone", Text{&S::primary_zone}, "",
     "The zone to which primaries are moved. Replicas in the other zones then vote too.", kLive},
    {"rack", Text{&S::rack}, "", "The rack, within its zone. Copies of a shard are kept on different racks."},
    {"host", Text{&S::host}, "", "The machine's label for placement. If empty, the machine's name."},
    {"join", Addresses{&S::join}, "",
     "Nodes to find the cluster through, as host:port or host:port@bus-port. May be repeated."},

    {"node-timeout", Time{&S::node_timeout, Timeouts::kShortest}, "600ms",
     "How long a silent node lasts before it is failed."},
    {"stall-timeout", Time{&S::stall_timeout, 100ms}, "5s",
     "A node whose data thread is stuck for this long stops answering probes. One that is computing a long "
     "command gets 12 times as long."},
    {"evict-after", Time{&S::evict_after, Timeouts::kShortest}, "2s",
     "A replica that makes no progress for this long leaves the in-sync set."},
    {"slow-margin", Time{&S::slow_margin, 1ms}, "5ms",
     "A copy is routed around if it keeps taking this much more than twice another copy's time. Raise it if "
     "one "
     "site is far from the others."},
    {"hold-time", Time{&S::hold_time, 10ms}, "1500ms",
     "How long a request waits, unexecuted, for its slot to be served.", kLive},
    {"gather-time", Time{&S::gather_time, 0ms}, "0.65ms",
     "The time between a primary's rounds while many independent clients use it, or up to 1.4 times this if "
     "most of them read. A longer one saves processor time, and adds half of itself to replies. 0 for none.",
     kLive},
    {"never-shed", Text{&S::never_shed, without_list_commas}, "",
     "Users, separated by spaces, whose requests wait however overloaded their shard is. `*` stands for all.",
     kLive},
    {"leave-timeout", Time{&S::leave_timeout, 0ms}, "10s",
     "How long SIGTERM waits for a roll without the node, or for a word from any node that stays.", kLive},
    {"restart-wait", Time{&S::restart_wait, 0ms}, "20s",
     "After a power cut or a stop, how long a node waits for silent nodes to check its folder, before it "
     "trusts that folder."},
    {"restart-without-silent", Switch{&S::restart_without_silent}, "no",
     "After restart-wait, a shard with two trusted folders goes on without its silent copies. If those two "
     "disks were put back from snapshots, that loses acknowledged writes."},
    {"gather-pipelines", Switch{&S::gather_pipelines}, "no",
     "Busy clients that wait for their replies share fewer syncs. That saves processor time, but they get "
     "less throughput, and a read may wait 2 ms for other clients' writes."},
    {"log-first", Switch{&S::log_first}, "yes",
     "A shard that is down to one full copy takes writes as soon as a second node syncs them. With `no`, it "
     "refuses them until that node has a full copy. The setting of the last copy's node decides."},
    {"ack-after", Choice::of<&S::ack_after>("disk|memory"), "disk",
     "Where every in-sync copy has a write before it is acknowledged: on `disk`, or in `memory` that "
     "outlives "
     "the process but not a power cut. A shard uses `memory` only if all its nodes ask for it.",
     kLive},
    {"ring-folder", Text{&S::ring_folder}, "/dev/shm",
     "The folder for the log's shared-memory ring. It must be on tmpfs."},
    {"compact-after", Bytes{&S::compact_after, 64 << 10}, "128mb",
     "A shorter log is compacted only if the disk is short of space. Heavy writes may grow it to 12 times "
     "this, or the size of the data."},
    {"backlog-memory", Bytes{&S::backlog_memory, 1 << 20}, "256mb",
     "The most stream kept for a replica that is away or catching up. An eighth of the memory allowed bounds "
     "it too."},

    {"read-only", Switch{&S::read_only}, "no",
     "Whether every write is refused, as after a migration's cut-over.", kLive},
    {"maxmemory", Bytes{&S::maxmemory, 0, 50}, "auto",
     "With this much data, commands that add more get OOM. `auto` is 80% of the node's share of the memory, "
     "or half if that is under 3.5 GiB, and 0 is no limit.",
     kLive},
    {"evictable-keys", Text{&S::evictable_keys, without_list_commas}, "",
     "Patterns, separated by spaces, of keys that a full shard may delete to make room, if they have an "
     "expiry.",
     kLive},
    {"client-memory", Bytes{&S::client_memory, 1 << 20, 15}, "auto",
     "The most memory for all clients' buffers and TLS sessions. Past it, the largest client is closed. "
     "`auto` is 15% of the node's share.",
     kLive},
    {"scan-moved-slots", Switch{&S::scan_moved_slots}, "yes",
     "Whether SCAN at a node also lists the slots that have left it, and KEYS is refused there, so that a "
     "client with an old map misses no key.",
     kLive},
    {"maxclients", Count{&S::maxclients, 1, 10'000'000}, "100000",
     "The most client connections, if the descriptor limit allows.", kLive},
    {"max-request-size", Bytes{&S::max_request_size, 1 << 10}, "512mb",
     "The longest request, transaction or reply. Half of `client-memory`, and 1 GB, bound it too.", kLive},
    {"subscriber-backlog", Bytes{&S::subscriber_backlog, 1 << 10}, "32mb",
     "A subscriber with this much unread is closed.", kLive},
    {"idle-timeout", Time{&S::idle_timeout, 0ms}, "0",
     "Closes a client that is idle for this long and is neither blocked nor subscribed, nor a gateway or an "
     "operator's tool. 0 for never.",
     kLive},
    {"script-time", Time{&S::script_time, 1ms}, "1s", "The most processor time that a script may use.",
     kLive},

    {"notify-keyspace-events", Text{&S::notify_keyspace_events, commands::canonical_event_classes}, "",
     "Which keyspace notifications to send, in Redis's letters.", kLive},
    {"cluster-secret-file", Text{&S::cluster_secret_file}, "",
     "A file with the secret that the cluster's nodes share. Or set `QUORATE_CLUSTER_SECRET`."},
    {"password-file", Text{&S::password_file}, "",
     "A file with the default user's password. Or set `QUORATE_PASSWORD`."},
    {"acl-file", Text{&S::acl_file}, "", "A file of further users, one `user` line each."},
    {"tls", Choice::of<&S::tls>("off|clients|replication|all"), "off",
     "Which connections use TLS: `off`, `clients`, `replication` or `all`."},
    {"tls-cert-file", Text{&S::tls_cert_file}, "", "The node's certificate chain, in PEM."},
    {"tls-key-file", Text{&S::tls_key_file}, "", "The certificate's private key, in PEM."},
    {"tls-ca-file", Text{&S::tls_ca_file}, "", "The authority that signs peers' and clients' certificates."},
    {"tls-auth-clients", Switch{&S::tls_auth_clients}, "no", "Whether clients must show a certificate."},

    {"io", Choice::of<&S::io>("auto|epoll|io_uring"), "auto",
     "How sockets are read and written: `epoll`, `io_uring`, or `auto` for io_uring where it is allowed."},
    {"io-threads", Choice::of<&S::io_threads_choice>("auto|0|1|2|3|4|5|6|7|8"), "auto",
     "Further threads that read and write clients' sockets, from 0 to 8. `auto` starts them while many "
     "unpipelined clients saturate the node and processors are idle."},
    {"log-level", Choice::of<&S::log_level>("debug|info|warning|error"), "info",
     "The least that is logged: `debug`, `info`, `warning` or `error`.", kLive},
    {"slowlog-log-slower-than", Count{&S::slowlog_log_slower_than, 0, INT64_MAX}, "10000",
     "SLOWLOG keeps commands that ran for this many microseconds.", kLive},
    {"slowlog-max-len", Count{&S::slowlog_max_len, 0, 10'000}, "128", "How many commands SLOWLOG keeps.",
     kLive},
    {"tracking-table-max-keys", Count{&S::tracking_table_max_keys, 0, 1'000'000'000}, "1000000",
     "How many keys a node tracks for clients' caches, or 0 for as many as its memory allows.", kLive},
};

std::string canonical(std::string_view name) {
  std::string result(name);
  for (char& c : result) c = c == '_' ? '-' : absl::ascii_tolower(c);
  return result;
}

std::size_t edit_distance(std::string_view from, std::string_view to) {
  std::vector<std::size_t> row(to.size() + 1);
  std::iota(row.begin(), row.end(), 0);
  for (const char c : from) {
    std::size_t diagonal = row[0]++;
    for (std::size_t i = 1; i < row.size(); ++i) {
      diagonal = std::exchange(row[i], std::min({row[i] + 1, row[i - 1] + 1, diagonal + (c != to[i - 1])}));
    }
  }
  return row.back();
}

}  // namespace

std::span<const Setting> all_settings() { return kSettings; }

const Setting* find_setting(std::string_view name) {
  const auto* found = std::ranges::find(kSettings, canonical(name), &Setting::name);
  return found == std::end(kSettings) ? nullptr : found;
}

const Setting& require_setting(std::string_view name) {
  if (const Setting* setting = find_setting(name)) return *setting;
  const std::string_view shown = name.substr(0, 60);
  const Setting& nearest = *std::ranges::min_element(
      kSettings, {},
      [typed = canonical(shown)](const Setting& known) { return edit_distance(typed, known.name); });
  throw std::runtime_error(fmt::format("unknown setting '{}'; the nearest is '{}'", shown, nearest.name));
}

std::string Setting::environment_name() const {
  std::string result = "QUORATE_";
  for (const char c : name) result += c == '-' ? '_' : absl::ascii_toupper(c);
  return result;
}

Settings default_settings() {
  Settings settings;
  settings.memory_share = settings.whole_memory = memory_allowed();
  for (const Setting& setting : kSettings) setting.assign(settings, setting.initial);
  return settings;
}

}  // namespace quorate::node
