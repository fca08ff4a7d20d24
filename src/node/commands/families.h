// The commands that need the server, and what their handlers share.
#pragma once

#include <vector>

#include "commands/call.h"
#include "net/errands.h"
#include "node/clients/dispatcher.h"
#include "node/history.h"
#include "os/clock.h"

namespace quorate::standby {
class PairKeeper;
}

namespace quorate::node {

class Relays;
class AgentCalls;
class Folder;
class Gateways;
class Links;
class LiveConfig;
class Reloader;
class Topology;
struct Figures;

// The parts of a node that each family uses, besides the executor, the keyspace and the calling client.
struct FamilyParts {
  struct Admin {
    AgentCalls& agent;
    const replication::ShardCopy& replica;
    const Gateways& gateways;
  } admin;
  struct Backup {
    replication::ShardCopy& replica;
    Imports& imports;
  } backup;
  struct Client {
    Clients& clients;
  } client;
  struct Cluster {
    const Folder& folder;
    const serving::Service& service;
    const replication::ShardCopy& replica;
    const Links& links;
    const Stats& stats;
    Topology& topology;
  } cluster;
  struct Config {
    Settings& settings;
    std::function<void()> apply_settings;
    LiveConfig& live;
    Stats& stats;
  } config;
  struct Durability {
    replication::ShardCopy& replica;
    Stats& stats;
  } durability;
  struct Gateway {
    Gateways& gateways;
    const serving::Service& service;
    Relays& relays;
  } gateway;
  struct History {
    Bus& bus;
    const Dispatcher& dispatcher;
  } history;
  struct Info {
    std::function<Figures()> figures;
    Stats& stats;
  } info;
  struct Latency {
    SlowLog& slow_log;
    const Stats& stats;
  } latency;
  struct Live {
    LiveConfig& live;
    Reloader& reloader;
    const replication::ShardCopy& replica;
    net::Errands& errands;  // For the files of settings.
  } live;
  struct Size {
    const Settings& settings;
    net::Errands& errands;  // For the folder.
  } size;
  struct SlotStats {
    const Stats& stats;
  } slot_stats;
  struct Standby {
    quorate::standby::PairKeeper& keeper;
    replication::ShardCopy& replica;
  } standby;
};

// The host of an executor that has these families.
class FamilyHost : public commands::Host {
 public:
  explicit FamilyHost(FamilyParts parts) : families(std::move(parts)) {}

  // For the sender of the running command.
  Recorder recorder(const commands::Session& session) const {
    return {families.history.bus, families.history.dispatcher.sender(session)};
  }

  const FamilyParts families;
};

commands::Family admin_commands();
commands::Family backup_commands();
commands::Family client_commands();
commands::Family cluster_commands();
commands::Family config_commands();
commands::Family durability_commands();
commands::Family gateway_commands();
commands::Family info_commands();
commands::Family latency_commands();
commands::Family live_commands();
commands::Family slot_stats_commands();
commands::Family size_commands();
commands::Family standby_commands();

inline std::vector<commands::Family> server_families() {
  return {admin_commands(),   backup_commands(),     client_commands(),  cluster_commands(),
          config_commands(),  durability_commands(), gateway_commands(), info_commands(),
          latency_commands(), live_commands(),       size_commands(),    slot_stats_commands(),
          standby_commands()};
}

inline const FamilyParts& families_of(const commands::Call& call) {
  return static_cast<FamilyHost&>(call.executor.host()).families;
}
inline Connection& client_of(const commands::Call& call) { return static_cast<Connection&>(call.session); }
inline Recorder recorder_of(const commands::Call& call) {
  return static_cast<FamilyHost&>(call.executor.host()).recorder(call.session);
}

// A line of CLIENT LIST.
std::string describe_client(const Connection& client);
// Makes the totals in INFO start again from zero.
void reset_info_totals(const commands::Call& call);

// When a wait with that argument's timeout ends. Otherwise it replies with the error.
std::optional<Instant> deadline_at(const commands::Call& call, std::size_t index);

// Replies now if `answer` can, and otherwise has the client wait for it.
inline void answer_when(commands::Call& call, LateAnswer answer) {
  if (answer(call.reply, os::now())) client_of(call).dispatcher.defer(client_of(call), std::move(answer));
}

// Asks the cluster agent, and has the client wait. An error is passed on; `write` replies for a success.
void relay_to_agent(commands::Call& call, std::string verb, std::string json,
                    std::function<void(resp::Writer& reply, std::string_view json)> write);

}  // namespace quorate::node
