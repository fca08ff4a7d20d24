#include "tools/bench/shards.h"

#include <algorithm>

namespace quorate::tools::bench {

Shards::Shards(const client::SlotMap& map) : of_slot(kSlotCount) {
  for (const client::SlotMap::Range& range : map.ranges) {
    const std::size_t shard = std::ranges::find(primaries, range.primary) - primaries.begin();
    if (shard == primaries.size()) {
      primaries.push_back(range.primary);
      slots.emplace_back();
    }
    slots[shard] = slots[shard] | SlotSet(range.slots.first, range.slots.last);
    std::fill(of_slot.begin() + range.slots.first, of_slot.begin() + range.slots.last + 1, shard);
  }
}

}  // namespace quorate::tools::bench
