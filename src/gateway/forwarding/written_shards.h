// The shards that may hold a client's writes: those that took them, and those that have since got slots from
// these. It also knows whether a recovery may have taken a write that had not been seen to be on disk.
#pragma once

#include <array>

#include "base/codec.h"
#include "gateway/core/shard_map.h"

namespace quorate::gateway {

class WrittenShards {
 public:
  // For another gateway, which numbers the shards in its own way and has not seen the same moves.
  struct Summary {
    struct Part {
      std::string slots;
      std::int64_t in_memory = 0, on_disk = 0, unsynced_since = 0;
      bool last = false;
      QUORATE_FIELDS(slots, in_memory, on_disk, unsynced_since, last)
    };

    std::vector<Part> parts;
    bool lost = false, told = false;
    QUORATE_FIELDS(parts, lost, told)
  };

  // The shard took a write in this era of the map, in this epoch or a later one.
  void add(const ShardMap& map, ShardIndex shard, std::uint64_t era, std::int64_t epoch);
  // The shard has answered a WAIT, or with `synced` a WAITAOF, with this many replicas.
  void note_confirmed(const ShardMap& map, ShardIndex shard, bool synced, std::int64_t replicas);
  // Those that have yet to give such an answer for its writes, and the one that took its last write.
  std::vector<ShardIndex> list(const ShardMap& map, bool synced, std::int64_t replicas);
  // Once it has said yes, it does so until the client writes again.
  bool tell_of_loss(const ShardMap& map);

  Summary summary(const ShardMap& map);
  void inherit(const ShardMap& map, const Summary& summary, bool same_cluster);

 private:
  static constexpr std::int64_t kAllSynced = INT64_MAX;

  struct Written {
    void include(const Written& other);
    friend bool operator==(const Written&, const Written&) = default;

    // The replicas that are known to have all of its writes there: in memory, and on disk. -1 if none has
    // been asked.
    std::array<std::int64_t, 2> replicas{INT64_MAX, INT64_MAX};
    std::int64_t unsynced_since = kAllSynced;  // An epoch.
  };

  void follow(const ShardMap& map);

  std::vector<Written> shards_;
  ShardIndex last_ = kNoShard;
  std::size_t moves_seen_ = 0;
  std::uint64_t version_seen_ = 0;
  std::uint64_t era_ = 0;
  bool lost_ = false;
  bool told_ = false;
};

}  // namespace quorate::gateway
