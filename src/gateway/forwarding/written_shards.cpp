#include "gateway/forwarding/written_shards.h"

#include <algorithm>

namespace quorate::gateway {

void WrittenShards::add(const ShardMap& map, ShardIndex shard, std::uint64_t era, std::int64_t epoch) {
  if (std::exchange(told_, false)) lost_ = false;
  follow(map);
  if (shard == kNoShard) return;
  shards_[shard].any = true;
  if (era != era_ || map[shard].recovery > epoch) return void(lost_ = true);
  shards_[shard].unsynced_since = std::min(shards_[shard].unsynced_since, epoch);
}

void WrittenShards::note_synced(const ShardMap& map, const std::vector<ShardIndex>& shards) {
  follow(map);
  for (const ShardIndex shard : shards) shards_[shard].unsynced_since = kAllSynced;
}

std::vector<ShardIndex> WrittenShards::list(const ShardMap& map) {
  follow(map);
  std::vector<ShardIndex> shards;
  for (ShardIndex shard = 0; shard < shards_.size(); ++shard) {
    if (shards_[shard].any && !map.retired(shard)) shards.push_back(shard);
  }
  return shards;
}

bool WrittenShards::tell_of_loss(const ShardMap& map) {
  follow(map);
  return told_ = lost_;
}

void WrittenShards::follow(const ShardMap& map) {
  if (std::exchange(version_seen_, map.version()) == map.version() && era_ == map.era()) return;
  if (shards_.empty()) moves_seen_ = map.moves().size();
  shards_.resize(map.size());
  for (; moves_seen_ < map.moves().size(); ++moves_seen_) {
    const auto [from, to] = map.moves()[moves_seen_];
    shards_[to].any |= shards_[from].any;
    shards_[to].unsynced_since = std::min(shards_[to].unsynced_since, shards_[from].unsynced_since);
  }
  const bool new_era = std::exchange(era_, map.era()) != map.era();
  for (ShardIndex shard = 0; shard < shards_.size(); ++shard) {
    std::int64_t& since = shards_[shard].unsynced_since;
    if (since == kAllSynced || (!new_era && map[shard].recovery <= since)) continue;
    lost_ = true;
    since = kAllSynced;
  }
}

}  // namespace quorate::gateway
