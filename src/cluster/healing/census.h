// Which live nodes hold, or are joining, each shard. The rebalancer edits it as it plans.
#pragma once

#include <map>
#include <set>
#include <string_view>
#include <vector>

#include "cluster/healing/placement.h"
#include "cluster/state/map.h"
#include "cluster/wire/messages.h"

namespace quorate::cluster {

struct Directive {
  NodeId to;
  Message message;
};

struct Census {
  struct Shard {
    const Record* record = nullptr;  // Null while it is being formed.
    bool led = false;
    std::size_t in_sync = 0;  // Live copies in the record.
    Group holders;            // In sync or joining, and meaning to stay.
    Group stalled;            // Joining, and getting nowhere. They go on trying, but do not count.
    Group departing;          // In sync, but reassigned.
    std::uint64_t bytes = 0;  // Of its data, roughly.
    // Its missing copies are in a zone that is out, and it has two others. The spares of other zones are kept
    // for further losses.
    std::optional<std::string_view> awaited_zone;

    bool may_take(const NodeEntry* spare) const { return !awaited_zone || spare->zone == *awaited_zone; }

    bool synced(const NodeEntry* node) const { return record && record->find(node->copy); }
    bool leads(const NodeEntry* node) const { return record && record->led_by(node->copy); }
    // Every holder is in sync, nothing else is, and no slots are moving.
    bool at_rest() const;
  };

  explicit Census(const Map& map);

  const Spread spread;
  std::map<ShardId, Shard> shards;
  Group spares;
  std::set<std::string_view> sick_hosts;  // For the planner to fill in. No primary is moved to one.
  std::set<NodeId> unsteady;              // Likewise.
};

}  // namespace quorate::cluster
