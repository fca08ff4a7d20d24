#include "node/checkup.h"

#include <fmt/format.h>

#include "os/cluster_time.h"
#include "resp/refusals.h"
#include "storage/posix_file_system.h"

namespace quorate::node {
namespace {

constexpr std::uint64_t kNotableDrift = 128 << 20;
using Reach = Health::Reach;

constexpr Duration kRemembered = 5s;

// Why the node's shard takes no writes, unless an election is about to mend that.
std::string shard_trouble(const Figures& node) {
  const cluster::Routing& routing = node.router.routing();
  const replication::View* const view = node.view;
  if (view == nullptr || view->slots.empty()) return {};
  if (node.leading && !view->takes_writes())
    return fmt::format("refuses writes until shard {} has {} copies in sync", view->shard.value,
                       view->min_copies);
  for (const cluster::Routing::Shard& shard : routing.shards) {
    if (shard.id == view->shard && shard.state == cluster::Routing::Shard::State::kDown)
      return fmt::format("is in shard {}, which is down; quorate status says why", shard.id.value);
  }
  return {};
}

// A node that outgrows its machine is killed, and so are its replicas, which hold the same data.
std::string memory_risk(const Settings& settings) {
  if (settings.maxmemory == 0)
    return "has no maxmemory, so it may be killed when its machine's memory runs out; set it to auto";
  if (settings.automatic.contains("maxmemory") &&
      settings.maxmemory > automatic_size("maxmemory", settings.memory_share))
    return "holds too much for its share of the machine's memory, so it keeps an earlier maxmemory, and the "
           "machine may run out; add shards with quorate reshard";
  if (settings.maxmemory > settings.memory_share)
    return "has a maxmemory above its share of the machine's memory, so it may be killed before it "
           "refuses writes; lower it, or set it to auto";
  return {};
}

std::string describe_damage(const std::filesystem::path& folder) {
  const std::optional<storage::DamagedFiles> files = storage::latest_damaged_files(folder);
  return files ? fmt::format("found damage: {}. Move or delete {}", files->report, files->folder.string())
               : "";
}

}  // namespace

Checkup::Checkup(Health& health, Bus& bus, const std::string& folder, net::Errands& errands)
    : health_(health),
      bus_(bus),
      damage_(cluster::Vitals::kDamaged, folder, describe_damage, health, errands) {}

bool Checkup::Recent::grew(std::uint64_t count, Instant now) {
  if (count > std::exchange(seen_, count)) until_ = now + kRemembered;
  return now < until_;
}

void Checkup::run(const Figures& node, Instant now) {
  check_limits(node, now);
  check_overload(node, now);
  check_copy(node, now);
  check_clock(node);
  if (node.copy.status.phase != replication::Status::Phase::kLoading && !node.copy.status.disk_failing)
    damage_.check();
  const std::vector<std::string>& differences = node.router.routing().differing_settings;
  health_.set("settings",
              differences.empty() ? "" : fmt::format("sees that {}", fmt::join(differences, "; ")),
              Reach::kNode);
  publish(node);
}

void Checkup::publish(const Figures& node) {
  using cluster::Vitals;
  const Settings& settings = node.settings;
  Vitals vitals{.node_timeout_ms = static_cast<std::uint64_t>(to_millis(settings.node_timeout)),
                .maxmemory = settings.maxmemory,
                .memory_sharers = settings.memory_sharers,
                .data_bytes = published_.data_bytes};
  // Each change is gossiped, so small ones are left out, and so is the growth of a copy that catches up.
  const cluster::Routing& routing = node.router.routing();
  const std::uint64_t used = keyspace::Keyspace::used_bytes();
  const std::uint64_t drift = std::max(used, vitals.data_bytes) - std::min(used, vitals.data_bytes);
  const bool notable = drift > std::max(kNotableDrift, used / 4) ||
                       (settings.maxmemory != 0 && drift > settings.maxmemory / Vitals::kDataSteps);
  if (routing.nodes[routing.self].in_sync && notable) vitals.data_bytes = used;
  vitals.primary_zone = settings.primary_zone.substr(0, Vitals::kMaxText);
  vitals.stand_in_port = settings.stand_in_port;
  for (const auto& [kind, problem] : health_.problems()) {
    if (problem.reach == Reach::kNode || vitals.problems.size() == Vitals::kMaxProblems) continue;
    const bool refuses_clients = kind == "memory" || kind == "disk-full" || kind == "clients" ||
                                 kind == "restore" || kind == "migration" || kind == "fence" ||
                                 kind == "promotion";
    vitals.problems.push_back({kind, problem.text.substr(0, Vitals::kMaxText), refuses_clients});
  }
  if (std::exchange(published_, vitals) != vitals) bus_.set_vitals(std::move(vitals));
}

void Checkup::check_limits(const Figures& node, Instant now) {
  const auto& errors = node.executor.errors();
  const auto refused = errors.find(std::string(word_of(resp::Reason::kOutOfMemory)));
  const bool refusing = out_of_memory_.grew(refused == errors.end() ? 0 : refused->second, now);
  // The same error is given for full disks and machines.
  const bool other_cause = node.copy.shortage != replication::Shortage::kNone;
  if (other_cause) out_of_memory_.forget();
  const bool full = (refusing && !other_cause) || (node.leading && node.out_of_memory);
  health_.set("memory",
              node.copy.memory_short && node.view != nullptr
                  ? "is on a machine that is running out of memory, so its shard refuses writes with OOM"
              : full ? "has reached maxmemory, and refuses writes with OOM"
                     : "");
  health_.set(std::string(cluster::Vitals::kTooSmall),
              node.copy.awaits_memory
                  ? "has too little memory for its shard's data, so it has stopped taking "
                    "that data; give it as much memory as the shard's other nodes"
                  : "");
  health_.set("memory-limit", memory_risk(node.settings));
  health_.set("clients", rejected_.grew(node.stats.connections_rejected, now)
                             ? "has reached its limit of connections, and refuses new ones"
                             : "");
  health_.set("client-memory", closed_for_memory_.grew(node.stats.clients_closed_for_memory, now)
                                   ? "closes clients whose buffers outgrow its limits"
                                   : "");
}

void Checkup::check_overload(const Figures& node, Instant now) {
  std::vector<std::string_view> users;
  for (const auto& [user, count] : node.stats.requests_shed) {
    if (shed_[user].grew(count, now)) users.push_back(user);
  }
  health_.set("overload",
              users.empty() || node.view == nullptr
                  ? ""
                  : fmt::format("is overloaded, so shard {} sheds requests of the user{} {}",
                                node.view->shard.value, users.size() > 1 ? "s" : "", fmt::join(users, ", ")));
}

void Checkup::check_clock(const Figures& node) {
  const Duration error = os::clock_error();
  // The text changes only with the error's size, so that a clock that drifts floods neither log nor bus.
  const Duration slack = std::max<Duration>(500ms, std::chrono::abs(clock_error_) / 10);
  if (std::chrono::abs(error - clock_error_) < slack) return;
  clock_error_ = std::chrono::abs(error) < 1s ? 0s : std::chrono::round<std::chrono::seconds>(error);
  health_.set("clock",
              clock_error_ == 0s
                  ? ""
                  : fmt::format("is on host {}, whose clock is {} s {} the cluster's time; keys expire "
                                "by the cluster's, but set that clock right",
                                node.settings.host, std::abs(clock_error_.count()),
                                clock_error_ > 0s ? "ahead of" : "behind"));
}

void Checkup::check_copy(const Figures& node, Instant now) {
  const std::string failure = node.disk_failure;
  health_.set("disk", failure.empty() ? "" : "cannot write its log: " + failure, Reach::kNode);
  health_.set(
      "disk-full",
      node.copy.shortage == replication::Shortage::kDisk
          ? "leads a shard whose disks are full, and refuses writes with OOM; delete keys or make room"
          : "");
  health_.set("disk-low", node.copy.disk_short ? "has too little disk space for its next snapshot" : "");
  health_.set("snapshot", failed_snapshots_.grew(node.copy.counters.snapshot_failures, now)
                              ? "cannot write a snapshot, so its log keeps growing"
                              : "");
  const std::string& library = node.copy.counters.differing_library;
  health_.set(
      "functions",
      declined_moves_.grew(node.copy.counters.declined_moves, now) && !library.empty()
          ? fmt::format("takes no slots from a shard that differs from its own in the library {:.64}. Send "
                        "FUNCTION LOAD REPLACE or FUNCTION DELETE for that library to every primary, and "
                        "the resharding goes on",
                        library)
          : "");
  const replication::Withheld held = node.leading ? node.data.holds().withheld() : replication::Withheld();
  const SlotSet restoring = held.restoring & node.data.served();
  health_.set("migration", (held.migrating & node.data.served()).empty()
                               ? ""
                               : "refuses its slots until a migration cuts over. If the migration has "
                                 "stopped, quorate accept serves what it has copied");
  health_.set("restore", restoring.empty()
                             ? ""
                             : fmt::format("refuses slots {:.100} until their restore ends. If it has "
                                           "stopped, run it again with --replace",
                                           restoring.text()));
  health_.set("fence", node.leading && node.settings.read_only
                           ? "refuses every write, since read-only is set. quorate unfence lifts that"
                           : "");
  const bool stopped = node.pair && (node.pair->role == "stopped" || node.pair->unchecked);
  health_.set("promotion", stopped ? node.pair->problem : "");
  health_.set("standby", node.pair && !stopped ? node.pair->problem : "");
  health_.set("shard", shard_trouble(node), Reach::kNode);
}

}  // namespace quorate::node
