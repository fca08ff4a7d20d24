// A node's second port for clients. Some clients refuse a map with a hole, or hang on a dead primary, so the
// slots of a shard that is down are listed under a live node. If that were its usual address, a client that
// scans or flushes every primary would pass over the shard, even after its return. So the node is listed at
// this port, where it serves as usual but refuses what is meant for a whole shard.
#pragma once

#include <cstdint>
#include <string_view>

#include "cluster/routing.h"
#include "resp/refusals.h"

namespace quorate::node {

class StandIn {
 public:
  void update(const cluster::Routing& routing) {
    listed_ = false;
    for (const cluster::Routing::Shard* shard : routing.updated_shards()) {
      if (!shard->has_stand_in()) continue;
      listed_ = true;
      slots_ = slots_ | shard->slots;
    }
  }
  // Whether some client's map may list this port for the slot. If this run knows of none, any may be.
  bool covers(Slot slot) const { return slots_.empty() || slots_.contains(slot); }
  // After CLUSTERDOWN clients fetch the map again, and one of them never stops doing so.
  std::string_view error() const {
    return text_of(listed_ ? resp::Reason::kStandingIn : resp::Reason::kStoodIn);
  }

 private:
  bool listed_ = false;
  SlotSet slots_;
};

}  // namespace quorate::node
