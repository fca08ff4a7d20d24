// A node's settings, and the one table that names them for files, flags, the environment and CONFIG.
#pragma once

#include <algorithm>
#include <cstdint>
#include <map>
#include <set>
#include <span>
#include <string>
#include <string_view>
#include <variant>
#include <vector>

#include "base/address.h"
#include "base/timeouts.h"
#include "net/io.h"
#include "os/log.h"
#include "replication/control.h"

namespace quorate::node {

enum class TlsFor : std::uint8_t { kNobody, kClients, kReplication, kAll };

struct Settings {
  std::string dir;
  std::uint64_t port = 0;
  std::string bind;
  std::string announce;
  std::uint64_t bus_port = 0;
  std::uint64_t stand_in_port = 0;  // Once the node runs, the port that it got.
  // It lets in probes and scrapers that have no certificate. It is off by default, since it shows the metrics
  // to anyone who can reach it. Set it under an orchestrator (journal/decisions/kubernetes.md).
  std::uint64_t http_port = 0;
  std::string announce_bus;
  std::string zone;
  // It spares clients in that zone a trip between zones. It is off by default, since it doubles the voters
  // and gives replicas a vote. Set it if the application runs in one zone (journal/decisions/zones.md).
  std::string primary_zone;
  std::string rack;
  std::string host;
  std::vector<Address> join;

  Duration node_timeout{};
  Duration stall_timeout{};
  Duration evict_after{};
  Duration slow_margin{};
  Duration hold_time{};
  Duration gather_time{};
  std::string never_shed;
  Duration leave_timeout{};
  Duration restart_wait{};
  bool restart_without_silent = false;
  bool gather_pipelines = false;
  bool log_first = true;
  replication::AckAfter ack_after{};
  std::string ring_folder;
  std::uint64_t compact_after = 0;
  std::uint64_t backlog_memory = 0;

  bool read_only = false;
  std::uint64_t maxmemory = 0;
  std::string evictable_keys;
  bool scan_moved_slots = true;
  std::uint64_t client_memory = 0;
  std::uint64_t maxclients = 0;
  std::uint64_t max_request_size = 0;
  std::uint64_t subscriber_backlog = 0;
  Duration idle_timeout{};
  Duration script_time{};
  std::string notify_keyspace_events;

  std::string cluster_secret_file;
  std::string password_file;
  std::string acl_file;
  TlsFor tls{};
  std::string tls_cert_file;
  std::string tls_key_file;
  std::string tls_ca_file;
  bool tls_auth_clients = false;

  net::Io io{};
  unsigned io_threads_choice = 0;  // 0 for auto, and otherwise one more than the count.
  os::LogLevel log_level{};
  std::uint64_t slowlog_log_slower_than = 0;
  std::uint64_t slowlog_max_len = 0;
  std::uint64_t tracking_table_max_keys = 0;

  // The sizes that are set to "auto", and so follow this node's share of its machine's memory.
  std::set<std::string_view> automatic;
  std::uint64_t memory_share = 0;
  std::uint64_t whole_memory = 0;    // What it could use with no neighbours.
  std::uint64_t kept_maxmemory = 0;  // An automatic one is no less. See MemoryShare.
  unsigned memory_sharers = 1;       // The nodes of this machine, among which that was worked out.

  // Redis's tuning settings that CONFIG SET was given, by name. Only CONFIG GET reads them.
  std::map<std::string_view, std::string> ignored;

  // Not in the table, so that nothing can show them.
  std::string cluster_secret;
  std::string password;

  Address bound() const;
  Address announced() const;  // For clients and peers.
  Timeouts timeouts() const { return {node_timeout, evict_after, leave_timeout, slow_margin}; }
  // Redis's nearest name for it.
  std::string_view maxmemory_policy() const { return evictable_keys.empty() ? "noeviction" : "volatile-ttl"; }
  bool tls_for_clients() const { return tls == TlsFor::kClients || tls == TlsFor::kAll; }
  bool tls_for_links() const { return tls == TlsFor::kReplication || tls == TlsFor::kAll; }
  // A buffer can grow to twice its contents, and must still fit in the clients' memory.
  std::uint64_t largest_request() const {
    return std::min({max_request_size, client_memory / 2, std::uint64_t{1} << 30});
  }
  std::optional<unsigned> io_threads() const {
    return io_threads_choice == 0 ? std::nullopt : std::optional(io_threads_choice - 1);
  }
};

struct Setting {
  struct Text {
    std::string Settings::*member;
    std::string (*canonical)(std::string_view value) = nullptr;  // Throws std::runtime_error if it is wrong.
  };
  struct Choice {
    // `words` is "a|b", in the order of the enum's values.
    template <auto kMember>
    static constexpr Choice of(std::string_view words) {
      return {words, [](const Settings& settings) { return static_cast<std::size_t>(settings.*kMember); },
              [](Settings& settings, std::size_t index) {
                settings.*kMember = static_cast<std::remove_reference_t<decltype(settings.*kMember)>>(index);
              }};
    }

    std::string_view words;
    std::size_t (*get)(const Settings&);
    void (*set)(Settings&, std::size_t);
  };
  struct Count {
    std::uint64_t Settings::*member;
    std::uint64_t low, high;
  };
  struct Bytes {  // "64mb", or "50%" of the memory that this process may use.
    std::uint64_t Settings::*member;
    std::uint64_t low;
    unsigned auto_percent = 0;  // If set, it may be "auto": this much of the node's share.
  };
  struct Time {  // Milliseconds unless a unit follows.
    Duration Settings::*member;
    Duration low;
  };
  struct Switch {
    bool Settings::*member;
  };
  struct Addresses {
    std::vector<Address> Settings::*member;
  };
  enum class Change { kAtStart, kLive };

  std::string_view name;
  std::variant<Text, Choice, Count, Bytes, Time, Switch, Addresses> kind;
  std::string_view initial;
  std::string_view help;
  Change change = Change::kAtStart;

  // Throws std::runtime_error, saying what it expects. A list grows; anything else is replaced.
  void assign(Settings& settings, std::string_view value) const;
  std::string show(const Settings& settings) const;
  std::string environment_name() const;
};

std::span<const Setting> all_settings();
// Ignores case, and takes '_' for '-'. Null if there is none.
const Setting* find_setting(std::string_view name);
// The same, but it throws std::runtime_error, naming the nearest setting.
const Setting& require_setting(std::string_view name);
Settings default_settings();
// What a size that is set to auto comes to, for this share of the memory.
std::uint64_t automatic_size(std::string_view name, std::uint64_t share);
// Sets the node's share of the memory, and the sizes that follow it.
void share_memory(Settings& settings, std::uint64_t share);

}  // namespace quorate::node
