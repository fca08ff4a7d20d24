// A node's figures at one moment, for INFO, metrics and its checkup. The references are valid until the
// node's next step.
#pragma once

#include <functional>
#include <optional>

#include "cluster/agent.h"
#include "commands/executor.h"
#include "keyspace/keyspace.h"
#include "memory/budget.h"
#include "node/health.h"
#include "node/settings/settings.h"
#include "node/standby/summary.h"
#include "node/stats.h"
#include "replication/stats.h"
#include "serving/router.h"

namespace quorate::node {

struct Figures {
  const Settings& settings;
  const Stats& stats;
  const Health& health;
  const serving::Router& router;
  const commands::Executor& executor;
  const keyspace::Keyspace& data;
  const memory::Budget& budget;

  std::string_view version;
  std::uint64_t run_id;
  Duration uptime;
  std::string_view io;
  std::uint64_t loop_turns;
  std::optional<std::int64_t> certificate_expiry;  // In Unix seconds.

  bool leading;
  const replication::View* view;  // Null for a node that holds no shard.
  replication::Stats copy;
  std::string disk_failure;
  cluster::Stats agent;

  commands::Executor::Counts counts;
  std::size_t clients, clients_limit, clients_deferred, client_bytes, gateways;
  bool out_of_memory;  // And it can evict nothing.
  bool defragmenting;
  std::uint64_t items_defragmented;
  std::optional<standby::Summary> pair;
};

using TakeFigures = std::function<Figures()>;

}  // namespace quorate::node
