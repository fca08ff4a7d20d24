// Finds the messages of a failed primary that come too late. Their publishers have gone on at other nodes, so
// one that follows any newer message of its channel could change a publisher's order.
#pragma once

#include <algorithm>
#include <map>
#include <vector>

#include "cluster/routing.h"
#include "node/messages/second_level/message_frames.h"

namespace quorate::node {

class LateMessages {
 public:
  void update(const cluster::Routing& routing) {
    if (std::exchange(cluster_, routing.cluster) != routing.cluster) shards_.clear();
    for (const cluster::Routing::Shard& shard : routing.shards) {
      const NodeId& primary = routing.nodes[shard.primary].id;
      History& history = shards_.try_emplace(shard.id, History{primary}).first->second;
      const NodeId former = std::exchange(history.primary, primary);
      const auto is_former = [&](auto replica) { return routing.nodes[replica].id == former; };
      if (former != primary && std::ranges::none_of(shard.replicas, is_former))
        note_failover(history, shard.epoch);
    }
    own_.reset();
    const auto own = routing.nodes[routing.self].shard;
    if (!own || routing.shards[*own].primary != routing.self) return;
    const cluster::Routing::Shard& shard = routing.shards[*own];
    own_ = {shard.id, shard.epoch, shards_[shard.id].failed_before};
  }

  // For this node's messages, if it is a primary.
  const std::optional<messages::Primacy>& own() const { return own_; }

  // Call it for each message before its delivery. False if it must be dropped.
  bool admit(std::string_view channel, const std::optional<messages::Primacy>& from) {
    if (const auto found = from ? shards_.find(from->shard) : shards_.end(); found != shards_.end()) {
      History& history = found->second;
      note_failover(history, from->failed_before);
      if (from->epoch < history.failed_before) return last_heard_[key_slot(channel)] < history.failover;
    }
    if (failovers_ > 0) last_heard_[key_slot(channel)] = failovers_;
    return true;
  }

 private:
  struct History {
    NodeId primary;
    Epoch failed_before;
    std::uint32_t failover = 0;  // What `failovers_` became with that news.
  };

  void note_failover(History& history, Epoch epoch) {
    if (epoch <= history.failed_before) return;
    history.failed_before = epoch;
    history.failover = ++failovers_;
    last_heard_.resize(kSlotCount);
  }

  ClusterId cluster_;
  std::map<ShardId, History> shards_;
  std::optional<messages::Primacy> own_;
  std::uint32_t failovers_ = 0;
  std::vector<std::uint32_t> last_heard_;  // By a channel's slot: `failovers_` at its latest timely message.
};

}  // namespace quorate::node
