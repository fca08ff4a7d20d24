// A node's memory::Budget: its total, and the parts that draw on it. Data has `maxmemory`, and the others
// share what that leaves. If no room is left even so, the node's shard refuses writes, and a copy that is
// not in sync stops growing.
#pragma once

#include "memory/budget.h"
#include "memory/data_ceiling.h"
#include "node/clients/clients.h"
#include "node/links/links.h"
#include "node/memory_gauge.h"
#include "node/upkeep.h"
#include "replication/shard_copy.h"

namespace quorate::node {

class MemoryKeeper {
 public:
  struct Parts {
    const Settings& settings;
    keyspace::Keyspace& data;
    Upkeep& upkeep;
    replication::ShardCopy& replica;
    commands::Executor& executor;
    Clients& clients;
    const Links& links;
  };

  explicit MemoryKeeper(Parts parts);

  void follow_settings();
  // Call it before each turn of the replica. Returns when it is next due.
  Instant tick(Instant now);
  memory::Budget& budget() { return budget_; }

 private:
  const Parts parts_;
  memory::ProcessMeter meter_;
  memory::Budget budget_{meter_};
  MemoryGauge gauge_;
  memory::DataCeiling own_ceiling_;                          // By this process's limit.
  memory::DataCeiling machines_ceiling_;                     // By what other processes leave.
  std::size_t least_overhead_ = memory::Budget::kUnlimited;  // That it has ever needed beside its data.
  bool automatic_ = false;                                   // Whether maxmemory is.
};

}  // namespace quorate::node
