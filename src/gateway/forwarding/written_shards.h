// The shards that may hold a client's writes: those that took them, and those that have since got slots from
// these.
#pragma once

#include "gateway/core/shard_map.h"

namespace quorate::gateway {

class WrittenShards {
 public:
  void add(const ShardMap& map, ShardIndex shard) {
    follow(map);
    if (shard != kNoShard) written_[shard] = true;
  }

  std::vector<ShardIndex> list(const ShardMap& map) {
    follow(map);
    std::vector<ShardIndex> shards;
    for (ShardIndex shard = 0; shard < written_.size(); ++shard) {
      if (written_[shard] && !map.retired(shard)) shards.push_back(shard);
    }
    return shards;
  }

 private:
  void follow(const ShardMap& map) {
    if (written_.empty()) moves_seen_ = map.moves().size();
    if (written_.size() < map.size()) written_.resize(map.size());
    for (; moves_seen_ < map.moves().size(); ++moves_seen_) {
      const ShardMap::Move move = map.moves()[moves_seen_];
      if (written_[move.from]) written_[move.to] = true;
    }
  }

  std::vector<bool> written_;
  std::size_t moves_seen_ = 0;
};

}  // namespace quorate::gateway
