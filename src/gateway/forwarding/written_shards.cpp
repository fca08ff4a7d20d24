#include "gateway/forwarding/written_shards.h"

#include <algorithm>

namespace quorate::gateway {

void WrittenShards::add(const ShardMap& map, ShardIndex shard, std::uint64_t era, std::int64_t epoch) {
  if (std::exchange(told_, false)) lost_ = false;
  follow(map);
  if (shard == kNoShard) return;
  shards_[last_ = shard].replicas = {-1, -1};
  if (era != era_ || map[shard].recovery > epoch) return void(lost_ = true);
  shards_[shard].unsynced_since = std::min(shards_[shard].unsynced_since, epoch);
}

void WrittenShards::note_confirmed(const ShardMap& map, ShardIndex shard, bool synced,
                                   std::int64_t replicas) {
  follow(map);
  Written& written = shards_[shard];
  written.replicas[synced] = std::max(written.replicas[synced], replicas);
  if (synced) written.unsynced_since = kAllSynced;
}

std::vector<ShardIndex> WrittenShards::list(const ShardMap& map, bool synced, std::int64_t replicas) {
  follow(map);
  std::vector<ShardIndex> shards;
  for (ShardIndex shard = 0; shard < shards_.size(); ++shard) {
    if ((shard == last_ || shards_[shard].replicas[synced] < std::max<std::int64_t>(replicas, 0)) &&
        !map.retired(shard))
      shards.push_back(shard);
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
    std::ranges::transform(shards_[to].replicas, shards_[from].replicas, shards_[to].replicas.begin(),
                           std::ranges::min);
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
