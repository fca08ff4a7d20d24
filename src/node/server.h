// A running node. Its data thread serves clients, keeps the copy of a shard and talks to the bus thread.
#pragma once

#include <optional>

#include "keyspace/keyspace.h"
#include "node/bus/bus.h"
#include "node/checkup.h"
#include "node/clients/dispatcher.h"
#include "node/command_host.h"
#include "node/commands/topology.h"
#include "node/gateways.h"
#include "node/health.h"
#include "node/http/site.h"
#include "node/io_tuner.h"
#include "node/links/lapsed_links.h"
#include "node/live/reloader.h"
#include "node/memory_keeper.h"
#include "node/memory_share.h"
#include "node/overruled.h"
#include "node/reads/replica_reads.h"
#include "node/relays.h"
#include "node/replication_host.h"
#include "node/shutdown.h"
#include "node/standby/pair_keeper.h"
#include "node/trust.h"
#include "node/upkeep.h"
#include "os/service_manager.h"
#include "storage/folder_store.h"

namespace quorate::node {

// What a node must hold alone. A process that has just been killed may keep these for a moment.
struct NodeResources {
  explicit NodeResources(const Settings& settings);

  Folder folder;
  os::Fd client_listener;
  os::Fd stand_in_listener;
  os::Fd http_listener;  // If `http-port` is set.
  os::Fd link_listener;
  os::Fd bus_socket;
};

// Owns the parts, hands each the others that it uses, and gives them their turns. No part knows of it. All of
// it belongs to the data thread.
class Server {
 public:
  // The calling thread becomes the data thread, and must be the only one so far. Throws std::runtime_error.
  Server(Settings initial, std::string version, NodeResources resources);

  NodeId id() const { return folder_.id(); }
  // Returns once a signal has asked the node to stop, and all is on disk. The server is not usable after it.
  void run();

 private:
  FamilyParts family_parts();
  Figures figures();
  void apply_settings();
  Instant turn();
  void read_news(Instant now);
  void follow_routing(Instant now);
  Instant turn_replica(Instant now);
  void follow_view();
  void follow_memory_share(Instant now);
  Instant housekeep(Instant now);
  void accept(os::Fd socket);

  Settings settings_;
  const std::string version_;
  const Instant started_at_;
  const std::uint64_t run_id_;
  Stats stats_;
  Health health_;
  Trust trust_;
  Imports imports_;

  // These come early: signals must be blocked before any thread starts, and every stream needs the loop.
  net::Loop loop_;
  Shutdown shutdown_{
      {service_manager_, bus_, agent_, replica_, service_, executor_, clients_, messenger_, listener_},
      loop_};
  net::Mailbox<BusNews> news_;
  net::Resolver resolver_;
  net::Errands in_folder_{loop_, "folder"};
  net::Errands in_settings_{loop_, "settings"};  // The files that they name, which may be on another disk.

  const Folder folder_;
  keyspace::Keyspace data_;
  OverruledStore overruled_{folder_.path(), health_, in_folder_, [this] { loop_.wake(); }};
  std::optional<storage::FolderStore> store_;
  ReplicationHost replication_host_{{replica_, service_, dispatcher_, links_, bus_, overruled_}};
  replication::ShardCopy replica_;

  CommandHost command_host_{
      {settings_, executor_, replica_, service_, imports_, dispatcher_, messenger_, slot_history_, stand_in_},
      family_parts()};
  commands::Executor executor_;
  serving::Service service_;
  Topology topology_;
  StandIn stand_in_;
  Clients clients_;
  SlowLog slow_log_;
  Dispatcher dispatcher_;
  Upkeep upkeep_{data_, replica_, dispatcher_, imports_};
  Relays relays_{loop_, resolver_, trust_, clients_};
  Gateways gateways_{clients_, dispatcher_};

  Links links_;
  LapsedLinks lapsed_links_{links_};
  reads::ReplicaReads replica_reads_{loop_,       links_, replica_,  executor_, service_,
                                     dispatcher_, live_,  settings_, stats_};
  Messenger messenger_;
  SlotHistory slot_history_;
  Bus bus_;
  AgentCalls agent_{bus_};
  LiveConfig live_{settings_, executor_, health_, loop_, folder_, links_, [this] { apply_settings(); }};
  Reloader reloader_{settings_, live_, [this](const std::vector<std::string>& secrets) {
                       if (links_.use_secrets(secrets)) lapsed_links_.doubt_all();
                       bus_.use_secrets(secrets);
                     }};
  standby::PairKeeper pair_keeper_{{data_, replica_, service_, executor_, live_.store, settings_},
                                   {loop_, resolver_, trust_}};
  os::ServiceManager service_manager_;
  std::optional<net::Listener> listener_;
  net::Listener stand_in_listener_;
  IoTuner io_tuner_{loop_.threads(), settings_, stats_};
  http::Site site_{
      {settings_, folder_, executor_, service_, shutdown_, links_, agent_, [this] { return figures(); }}};
  net::HttpPort http_port_{loop_, site_.open_pages()};
  std::optional<net::Listener> http_listener_;
  Checkup checkup_{health_, bus_, settings_.dir, in_folder_};

  std::pair<Epoch, bool> followed_view_;  // Its epoch, and whether this node leads.
  Instant next_housekeeping_{};
  std::pair<Instant, std::uint64_t> last_rate_sample_;
  MemoryShare memory_share_{settings_};
  MemoryKeeper memory_{{settings_, data_, upkeep_, replica_, executor_, clients_, links_}};
  os::Fd heap_keeper_;
};

}  // namespace quorate::node
