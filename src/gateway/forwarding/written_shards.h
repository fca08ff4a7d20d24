// The shards that may hold a client's writes: those that took them, and those that have since got slots from
// these. It also knows whether a recovery may have taken a write that had not been seen to be on disk.
#pragma once

#include "gateway/core/shard_map.h"

namespace quorate::gateway {

class WrittenShards {
 public:
  // The shard took a write in this era of the map, in this epoch or a later one.
  void add(const ShardMap& map, ShardIndex shard, std::uint64_t era, std::int64_t epoch);
  // What these shards hold is on disk.
  void note_synced(const ShardMap& map, const std::vector<ShardIndex>& shards);
  std::vector<ShardIndex> list(const ShardMap& map);
  // Once it has said yes, it does so until the client writes again.
  bool tell_of_loss(const ShardMap& map);

 private:
  static constexpr std::int64_t kAllSynced = INT64_MAX;

  struct Written {
    bool any = false;
    std::int64_t unsynced_since = kAllSynced;  // An epoch.
  };

  void follow(const ShardMap& map);

  std::vector<Written> shards_;
  std::size_t moves_seen_ = 0;
  std::uint64_t version_seen_ = 0;
  std::uint64_t era_ = 0;
  bool lost_ = false;
  bool told_ = false;
};

}  // namespace quorate::gateway
