// What the gateway has seen of each shard, beyond what the map says now.
#pragma once

#include <array>

#include "gateway/core/directory.h"
#include "gateway/forwarding/decide.h"

namespace quorate::gateway {

class HealthRecords {
 public:
  HealthRecords(Dialler& dialler, const ShardMap& map, Directory& directory)
      : dialler_(dialler), map_(map), directory_(directory) {}

  bool is_behind_map() const { return followed_version_ != map_.version(); }
  void follow_map(Instant now);

  // Reads and writes have separate outages. `shard` may be kNoShard.
  ShardHealth of(ShardIndex shard, bool writes) const;
  bool has_outage(ShardIndex shard, bool writes) const {
    return shard < records_.size() && records_[shard].outages[writes].since != kNever;
  }
  const resp::Refusal& error_of(ShardIndex shard, bool writes) const {
    return records_[shard].errors[writes];
  }
  // After a shard has moved, its messages wait for its subscribers.
  Instant publish_from(ShardIndex shard, Instant now);

  void note_success(ShardIndex shard, bool writes) { record_of(shard).outages[writes].since = kNever; }
  // It may move the map's home away from the shard.
  void note_failure(ShardIndex shard, bool writes, const resp::Refusal& error, Instant now);
  void note_holding_up(ShardIndex shard, Instant now) { record_of(shard).holds_up_since = now; }

 private:
  struct Record {
    std::array<ShardHealth::Outage, 2> outages;
    Instant down_since = kNever;
    Instant holds_up_since = kNever;
    Instant loaded_at = Instant::min();
    Instant publish_from = Instant::min();
    // As the map last had them.
    bool loading = false;
    std::int64_t epoch = 0;
    Address primary;
    SlotSet slots;
    std::array<resp::Refusal, 2> errors;  // The last of each outage.
  };

  Record& record_of(ShardIndex shard) {
    if (shard >= records_.size()) records_.resize(map_.size());
    return records_[shard];
  }
  void leave_failing_home(bool writes, Instant now);

  Dialler& dialler_;
  const ShardMap& map_;
  Directory& directory_;
  std::vector<Record> records_;
  std::uint64_t followed_version_ = 0;
};

inline ShardHealth HealthRecords::of(ShardIndex shard, bool writes) const {
  if (shard == kNoShard) return {};
  const bool down = map_[shard].state == Shard::State::kDown;
  if (shard >= records_.size()) return {down, map_[shard].loading};
  const Record& record = records_[shard];
  return {down,
          map_[shard].loading,
          record.down_since,
          record.loaded_at,
          record.holds_up_since,
          record.outages[writes]};
}

}  // namespace quorate::gateway
