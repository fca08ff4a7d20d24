#include "gateway/forwarding/written_shards.h"

#include <algorithm>

namespace quorate::gateway {
namespace {

// They are on their way from any shard to any other.
SlotSet slots_without_owner(const ShardMap& map) {
  SlotSet slots = SlotSet::all();
  for (const ShardIndex shard : map.active()) slots = slots - map.slots_of(shard);
  return slots;
}

}  // namespace

void WrittenShards::Written::include(const Written& other) {
  std::ranges::transform(replicas, other.replicas, replicas.begin(), std::ranges::min);
  unsynced_since = std::min(unsynced_since, other.unsynced_since);
  unconfirmed_since = std::min(unconfirmed_since, other.unconfirmed_since);
}

void WrittenShards::add(const ShardMap& map, ShardIndex shard, std::uint64_t era, std::int64_t epoch,
                        std::uint64_t replaced) {
  if (std::exchange(told_, false)) lost_ = false;
  doubted_ = false;
  follow(map);
  if (shard == kNoShard) return;
  shards_[last_ = shard].replicas = {-1, -1, -1};
  replaced_ = std::min(replaced_.value_or(replaced), replaced);
  if (era != era_ || map[shard].recovery > epoch) return void(lost_ = lost_to_standby_ = true);
  shards_[shard].include({.unsynced_since = epoch, .unconfirmed_since = epoch});
}

void WrittenShards::note_confirmed(const ShardMap& map, ShardIndex shard, Where where,
                                   std::int64_t replicas) {
  follow(map);
  Written& written = shards_[shard];
  written.replicas[where] = std::max(written.replicas[where], replicas);
  if (where == kOnDisk) written.unsynced_since = kAllSynced;
  if (where == kAtStandby) written.unconfirmed_since = kAllSynced;
}

std::vector<ShardIndex> WrittenShards::list(const ShardMap& map, Where where, std::int64_t replicas) {
  follow(map);
  std::vector<ShardIndex> shards;
  for (ShardIndex shard = 0; shard < shards_.size(); ++shard) {
    if ((shard == last_ || shards_[shard].replicas[where] < std::max<std::int64_t>(replicas, 0)) &&
        !map.retired(shard))
      shards.push_back(shard);
  }
  return shards;
}

bool WrittenShards::tell_of_loss(const ShardMap& map) {
  follow(map);
  return told_ = lost_;
}

bool WrittenShards::is_lost_to_standby(const ShardMap& map) {
  follow(map);
  return lost_to_standby_;
}

WrittenShards::Summary WrittenShards::summary(const ShardMap& map) {
  follow(map);
  Summary summary{.lost = lost_,
                  .told = told_,
                  .doubted = doubted_,
                  .lost_to_standby = lost_to_standby_,
                  .replaced = replaced_};
  const SlotSet moving = slots_without_owner(map);
  for (ShardIndex shard = 0; shard < shards_.size(); ++shard) {
    const Written& written = shards_[shard];
    if (written == Written()) continue;
    if (const SlotSet slots = map.slots_of(shard) | moving; !slots.empty())
      summary.parts.push_back({slots.text(), written.replicas[0], written.replicas[1], written.unsynced_since,
                               shard == last_, written.replicas[kAtStandby], written.unconfirmed_since});
  }
  return summary;
}

void WrittenShards::inherit(const ShardMap& map, const Summary& summary, bool same_cluster) {
  follow(map);
  lost_ = summary.lost;
  told_ = summary.told;
  doubted_ = summary.doubted;
  lost_to_standby_ = summary.lost_to_standby;
  replaced_ = summary.replaced;
  const SlotSet moving = slots_without_owner(map);
  for (const Summary::Part& part : summary.parts) {
    lost_ |= !same_cluster && part.unsynced_since != kAllSynced;
    lost_to_standby_ |= !same_cluster && part.unconfirmed_since != kAllSynced;
    // A gateway of 0.3.0 does not say, so any replacement may have come after the write.
    if (part.at_standby < 1) replaced_ = replaced_.value_or(0);
    const SlotSet slots = parse_slots(part.slots);
    const bool anywhere = !(slots & moving).empty();
    for (const ShardIndex shard : map.active()) {
      if (!anywhere && (slots & map.slots_of(shard)).empty()) continue;
      shards_[shard].include(
          {{part.in_memory, part.on_disk, part.at_standby}, part.unsynced_since, part.unconfirmed_since});
      if (part.last) last_ = shard;
    }
  }
  version_seen_ = 0;  // A shard may have been recovered since.
}

void WrittenShards::follow(const ShardMap& map) {
  if (std::exchange(version_seen_, map.version()) == map.version() && era_ == map.era()) return;
  if (shards_.empty()) moves_seen_ = map.moves().size();
  shards_.resize(map.size());
  for (; moves_seen_ < map.moves().size(); ++moves_seen_) {
    const auto [from, to] = map.moves()[moves_seen_];
    shards_[to].include(shards_[from]);
  }
  const bool new_era = std::exchange(era_, map.era()) != map.era();
  for (ShardIndex shard = 0; shard < shards_.size(); ++shard) {
    const auto note_recovery = [&](std::int64_t& since, bool& lost) {
      if (since == kAllSynced || (!new_era && map[shard].recovery <= since)) return;
      lost = true;
      since = kAllSynced;
    };
    note_recovery(shards_[shard].unsynced_since, lost_);
    note_recovery(shards_[shard].unconfirmed_since, lost_to_standby_);
  }
}

}  // namespace quorate::gateway
