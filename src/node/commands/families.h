// The commands that need the server, and what their handlers share.
#pragma once

#include <vector>

#include "commands/call.h"
#include "node/server.h"
#include "os/clock.h"

namespace quorate::node {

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

inline std::vector<commands::Family> server_families() {
  return {admin_commands(),   backup_commands(),     client_commands(),  cluster_commands(),
          config_commands(),  durability_commands(), gateway_commands(), info_commands(),
          latency_commands(), live_commands(),       size_commands(),    slot_stats_commands()};
}

inline Server& server_of(const commands::Call& call) { return static_cast<Server&>(call.executor.host()); }
inline Connection& client_of(const commands::Call& call) { return static_cast<Connection&>(call.session); }

// A line of CLIENT LIST.
std::string describe_client(const Connection& client);
// Makes the totals in INFO start again from zero.
void reset_info_totals(Server& server);

// Replies now if `answer` can, and otherwise has the client wait for it.
inline void answer_when(commands::Call& call, LateAnswer answer) {
  if (answer(call.reply, os::now())) server_of(call).dispatcher.defer(client_of(call), std::move(answer));
}

// Asks the cluster agent, and has the client wait. An error is passed on; `write` replies for a success.
void relay_to_agent(commands::Call& call, std::string verb, std::string json,
                    std::function<void(resp::Writer& reply, std::string_view json)> write);

}  // namespace quorate::node
