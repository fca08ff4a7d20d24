// A running node. Its data thread serves clients, keeps the copy of a shard and talks to the bus thread.
#pragma once

#include <functional>
#include <map>
#include <optional>

#include "keyspace/heap/defragmenter.h"
#include "keyspace/keyspace.h"
#include "node/bus/bus.h"
#include "node/checkup.h"
#include "node/clients/dispatcher.h"
#include "node/commands/topology.h"
#include "node/gateways.h"
#include "node/health.h"
#include "node/http/site.h"
#include "node/links/broadcaster.h"
#include "node/live/reloader.h"
#include "node/overruled.h"
#include "node/reads/replica_reads.h"
#include "node/shutdown.h"
#include "node/trust.h"
#include "os/service_manager.h"
#include "storage/folder_store.h"

namespace quorate::node {

// What a node must hold alone. A process that has just been killed may keep these for a moment.
struct NodeResources {
  explicit NodeResources(const Settings& settings);

  Folder folder;
  os::Fd client_listener;
  os::Fd link_listener;
  os::Fd bus_socket;
};

// All of it belongs to the data thread. The parts are public for the server's own commands.
class Server final : public commands::Host, replication::Host, LinkUser {
 public:
  // The calling thread becomes the data thread, and must be the only one so far. Throws std::runtime_error.
  Server(Settings initial, std::string version, NodeResources resources);

  // Returns once a signal has asked the node to stop, and all is on disk. The server is not usable after it.
  void run();

  // Sends a verb of the administration API to the agent. `on_answer` runs in a later turn.
  void ask_agent(std::string verb, std::string json, std::function<void(cluster::Answer)> on_answer);
  // Passes on settings that CONFIG SET has changed.
  void apply_settings();

  std::string_view io_name() const { return loop_.uses_uring() ? "io_uring" : "epoll"; }
  bool stopping() const { return shutdown_.begun(); }
  std::uint64_t loop_turns() const { return loop_.turns(); }
  bool out_of_memory() override {
    constexpr std::size_t kSmallWrite = 1 << 10;
    return settings.maxmemory != 0 && keyspace::Keyspace::used_bytes() + kSmallWrite > settings.maxmemory;
  }

  Settings settings;
  const std::string version;
  const Instant started_at;
  const std::uint64_t run_id;
  Stats stats;
  Health health;
  Trust trust;
  std::size_t peak_memory = 0;
  // Shared by connections that restore a backup. A later entry may lift a deadline, so no key expires
  // meanwhile.
  const std::shared_ptr<void> importers = std::make_shared<char>();

 private:
  // These come first: signals must be blocked before any thread starts, and every stream needs the loop.
  net::Loop loop_;
  Shutdown shutdown_;
  net::Mailbox<BusNews> news_;
  net::Resolver resolver_;

 public:
  const Folder folder;
  keyspace::Keyspace data;
  keyspace::Defragmenter defragmenter{data.store()};
  OverruledStore overruled{folder.path(), health, [this] { loop_.wake(); }};
  std::optional<storage::FolderStore> store;
  replication::ShardCopy replica;
  commands::Executor executor;
  serving::Service service;
  const serving::Router& router = service.router;
  Topology topology;
  Clients clients;
  SlowLog slow_log;
  Dispatcher dispatcher;
  Gateways gateways{clients, dispatcher};
  Links links;
  reads::ReplicaReads replica_reads{loop_, links, replica, executor, service, dispatcher, stats};
  Broadcaster broadcaster;
  Bus bus;
  LiveConfig live{settings, executor, health, loop_, folder, links, [this] { apply_settings(); }};
  Reloader reloader{settings, live, [this](const std::vector<std::string>& secrets) {
                      links.use_secrets(secrets);
                      bus.use_secrets(secrets);
                    }};
  os::ServiceManager service_manager;
  std::optional<net::Listener> listener;

 private:
  Instant turn();
  void read_news(Instant now);
  Instant turn_replica(Instant now);
  void follow_view();
  void follow_memory_share(Instant now);
  Instant tend_keyspace(Instant now);
  void sweep_sessions(Instant now);
  Instant housekeep(Instant now);
  void accept(os::Fd socket);

  Instant clock() override;
  Duration processor_time() override;
  bool is_open(std::optional<Slot> slot, bool write) override;
  bool may_evict(Slot slot) override;
  void push(commands::Session& session, std::string_view message) override;
  void broadcast(std::string_view channel, std::string_view message) override;
  void interest(std::string_view name, bool pattern, bool wanted) override;
  std::string describe(const commands::Session& session) override;
  void disconnect(commands::Session& session) override;
  void log(std::string_view line) override;

  LinkId connect(const Address& node) override { return links.connect(node, Purpose::kReplication); }
  void send(LinkId link, std::string_view head, std::string_view body) override {
    links.send(link, head, body);
  }
  std::size_t unsent(LinkId link) const override { return links.unsent(link); }
  void close(LinkId link) override { links.close(link); }
  void report(replication::Report report) override { bus.report(std::move(report)); }
  bool set_aside(const replication::Overruled& copy) override;
  void release(const replication::Progress& progress) override;
  void abandon() override { service.abandon(); }

  std::size_t on_link_input(LinkId link, std::string_view bytes) override;
  void on_link_closed(LinkId link) override;

  std::map<cluster::RequestId, std::function<void(cluster::Answer)>> awaited_;
  cluster::RequestId last_request_ = 0;
  http::Site site_{*this};
  Checkup checkup_;
  std::pair<Epoch, bool> followed_view_;  // Its epoch, and whether this node leads.
  bool first_write_noted_ = false;
  Instant next_expiry_{};
  Instant next_session_sweep_{};
  Instant next_housekeeping_{};
  std::pair<Instant, std::uint64_t> last_rate_sample_;
  std::pair<unsigned, Instant> memory_shared_;  // Among how many nodes, and when.
  os::Fd heap_keeper_;
};

}  // namespace quorate::node
