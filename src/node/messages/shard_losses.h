// Finds the lanes that a shard's fate has left with a gap. A shard that stays down has the messages that it
// keeps, and the other shards' hubs go on without them (P7). A recovery may give those up for good, and the
// logs of the shard's own lanes too.
#pragma once

#include <map>
#include <utility>

#include "cluster/routing.h"
#include "messaging/listener.h"

namespace quorate::node {

class ShardLosses {
 public:
  void update(const cluster::Routing& routing, Instant now) {
    for (const cluster::Routing::Shard* updated : routing.updated_shards()) {
      const cluster::Routing::Shard& shard = *updated;
      Tenure& known = recoveries_.try_emplace(shard.id, shard.recovery).first->second;
      recovered_ |= std::exchange(known, shard.recovery) < shard.recovery;
      if (shard.state != cluster::Routing::Shard::State::kDown) {
        outages_.erase(shard.id);
        continue;
      }
      Outage outage{now + messaging::Listener::kLongestSilence};
      for (messaging::Lane lane = 0; lane < messaging::kLanes; ++lane)
        outage.lanes |= routing.owner(messaging::slot_of_hub(lane)) != &shard ? 1 << lane : 0;
      outages_.try_emplace(shard.id, outage);
    }
  }

  Instant due() const {
    Instant due = recovered_ ? Instant::min() : kNever;
    for (const auto& [shard, outage] : outages_) due = std::min(due, outage.too_long_at);
    return due;
  }

  messaging::LaneSet take_lost_lanes(Instant now) {
    messaging::LaneSet lost = std::exchange(recovered_, false) ? messaging::kAllLanes : 0;
    for (auto& [shard, outage] : outages_) {
      if (now >= outage.too_long_at) lost |= std::exchange(outage, {}).lanes;
    }
    return lost;
  }

 private:
  struct Outage {
    Instant too_long_at = kNever;
    messaging::LaneSet lanes = 0;
  };

  std::map<ShardId, Tenure> recoveries_;  // The latest of each shard.
  std::map<ShardId, Outage> outages_;
  bool recovered_ = false;
};

}  // namespace quorate::node
