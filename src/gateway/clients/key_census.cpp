#include "gateway/clients/key_census.h"

#include <fmt/core.h>

#include <charconv>

namespace quorate::gateway {
namespace {

constexpr Duration kCountsLast = 1s;

// An empty shard gives no such field.
std::uint64_t number_after(std::string_view label, std::string_view text) {
  std::uint64_t number = 0;
  if (const std::size_t at = text.find(label); at != std::string_view::npos)
    std::from_chars(text.data() + at + label.size(), text.data() + text.size(), number);
  return number;
}

}  // namespace

std::vector<ShardIndex> KeyCensus::begin(const ShardMap& map, bool afresh, Instant now) {
  std::vector<ShardIndex> due;
  for (const ShardIndex shard : map.active()) {
    Count& count = counts_[shard];
    if (map[shard].state == Shard::State::kDown) {
      count.silent = true;
    } else if (afresh || !count.tried || count.slots != map.slots_of(shard) ||
               now >= count.asked_at + kCountsLast) {
      count.asked_at = now;
      due.push_back(shard);
    }
  }
  return due;
}

void KeyCensus::note(ShardIndex shard, const SlotSet& slots, std::string_view reply) {
  Count& count = counts_[shard];
  count.tried = true;
  count.slots = slots;
  count.silent = reply.starts_with('-');
  if (count.silent) return;
  count.keys = number_after("db0:keys=", reply);
  count.expiring = number_after(",expires=", reply);
}

std::string KeyCensus::lines(const ShardMap& map) const {
  std::uint64_t keys = 0, expiring = 0, silent = 0, slots = 0;
  for (const ShardIndex shard : map.active()) {
    const auto found = counts_.find(shard);
    const Count count = found == counts_.end() ? Count() : found->second;
    keys += count.keys;
    expiring += count.expiring;
    silent += count.silent || count.slots != map.slots_of(shard) ? 1 : 0;
    slots += count.slots.size();
  }
  if (silent == 0 && slots != kSlotCount) silent = 1;  // The map lacks their shard.
  std::string text;
  if (keys != 0) text += fmt::format("db0:keys={},expires={},avg_ttl=0\r\n", keys, expiring);
  if (silent != 0) text += fmt::format("silent_shards:{}\r\n", silent);
  return text;
}

}  // namespace quorate::gateway
