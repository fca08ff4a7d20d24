// May a node stop? This is the one rule for a drain and for SIGTERM.
#pragma once

#include <optional>

#include "cluster/state/map.h"

namespace quorate::cluster {

// What the cluster still wants from a node that has said that it is draining.
struct Need {
  enum class Kind {
    kCopy,  // A record names it, or it may hold the last data of a dead shard. A primary lets a copy go only
            // if the rest can take writes.
    kVote,  // Without it, the voters that remain are no majority.
    kSeat,  // The voters can do without it, but have yet to renew the roll.
  };
  Kind kind;
  ShardId shard;  // With kCopy.
};

std::optional<Need> need_for(const Map& map, const NodeEntry& node);

}  // namespace quorate::cluster
