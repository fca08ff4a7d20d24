// The shards that may hold a client's writes: those that took them, and those that have since got slots from
// these. It also knows whether a recovery may have taken a write that had not been seen to be on disk, or at
// the standby.
#pragma once

#include <array>

#include "base/codec.h"
#include "gateway/core/shard_map.h"

namespace quorate::gateway {

class WrittenShards {
 public:
  static constexpr std::int64_t kAllSynced = INT64_MAX;

  enum Where : std::uint8_t { kInMemory, kOnDisk, kAtStandby };

  // For another gateway, which numbers the shards in its own way and has not seen the same moves.
  struct Summary {
    struct Part {
      std::string slots;
      std::int64_t in_memory = 0, on_disk = 0, unsynced_since = 0;
      bool last = false;
      std::int64_t at_standby = -1;
      std::int64_t unconfirmed_since = kAllSynced;
      QUORATE_FIELDS(slots, in_memory, on_disk, unsynced_since, last, at_standby, unconfirmed_since)
    };

    std::vector<Part> parts;
    bool lost = false, told = false, doubted = false, lost_to_standby = false;
    std::optional<std::uint64_t> replaced;
    QUORATE_FIELDS(parts, lost, told, doubted, lost_to_standby, replaced)
  };

  // The shard took a write in this era of the map, in this epoch or a later one, and after that replacement
  // of the cluster's data.
  void add(const ShardMap& map, ShardIndex shard, std::uint64_t era, std::int64_t epoch,
           std::uint64_t replaced = 0);
  // The shard has answered a WAIT, WAITAOF or WAITSTANDBY with this count.
  void note_confirmed(const ShardMap& map, ShardIndex shard, Where where, std::int64_t replicas);
  // Those that have yet to give such an answer for its writes, and the one that took its last write.
  std::vector<ShardIndex> list(const ShardMap& map, Where where, std::int64_t replicas);
  bool any() const { return last_ != kNoShard; }
  // The client has been told of a write in doubt, and has not written since.
  void note_doubt() { doubted_ = true; }
  bool doubted() const { return doubted_; }
  // Once it has said yes, it does so until the client writes again.
  bool tell_of_loss(const ShardMap& map);
  // A recovery may have taken a write that the standby had not confirmed, even if it was on disk.
  bool is_lost_to_standby(const ShardMap& map);
  // The latest replacement that came before all of the writes that the standby has not confirmed (B13).
  std::uint64_t replaced(const ShardMap& map) const { return replaced_.value_or(map.replaced()); }
  // WAITSTANDBY has confirmed the writes so far, or has said that it never will.
  void settle_standby() { replaced_.reset(), lost_to_standby_ = false; }

  Summary summary(const ShardMap& map);
  void inherit(const ShardMap& map, const Summary& summary, bool same_cluster);

 private:
  struct Written {
    void include(const Written& other);
    friend bool operator==(const Written&, const Written&) = default;

    // The replicas that are known to have all of its writes there: in memory, on disk and at the standby. -1
    // if none has been asked.
    std::array<std::int64_t, 3> replicas{INT64_MAX, INT64_MAX, INT64_MAX};
    std::int64_t unsynced_since = kAllSynced;     // An epoch.
    std::int64_t unconfirmed_since = kAllSynced;  // The same for the standby.
  };

  void follow(const ShardMap& map);

  std::vector<Written> shards_;
  ShardIndex last_ = kNoShard;
  std::size_t moves_seen_ = 0;
  std::uint64_t version_seen_ = 0;
  std::uint64_t era_ = 0;
  bool lost_ = false;
  bool told_ = false;
  bool doubted_ = false;
  bool lost_to_standby_ = false;
  std::optional<std::uint64_t> replaced_;
};

}  // namespace quorate::gateway
