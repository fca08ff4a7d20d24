#include "tools/bench/shards.h"

#include <algorithm>

namespace quorate::tools::bench {
namespace {

using client::SlotMap;

// A gateway calls itself a cluster of one node. Other servers that do so know no GATEWAY MAP, or hang up.
SlotMap real_map(const SlotMap& map, const client::Access& access) try {
  if (map.ranges.size() > 1 || !map.ranges.front().replicas.empty()) return map;
  client::Client client(map.ranges.front().primary, access, 10s);
  const resp::Reply reply = client.call({"GATEWAY", "MAP"});
  if (reply.elements.size() < 2) return map;
  SlotMap real;
  for (const resp::Reply& shard : reply.elements[1].elements) {
    const std::vector<resp::Reply>& ends = shard.elements.at(4).elements;
    const Address primary = client::parse_address(shard.elements.at(5).text);
    for (std::size_t i = 0; i + 1 < ends.size(); i += 2)
      real.ranges.push_back(
          {{static_cast<Slot>(ends[i].integer), static_cast<Slot>(ends[i + 1].integer)}, primary});
  }
  std::ranges::sort(real.ranges, {}, [](const SlotMap::Range& range) { return range.slots.first; });
  if (!real.complete()) throw std::runtime_error("some slots behind the gateway have no shard; try again");
  return real;
} catch (const client::ConnectionError&) {
  return map;
}

}  // namespace

Shards::Shards(const SlotMap& map, const client::Access& access) : of_slot(kSlotCount) {
  const SlotMap real = real_map(map, access);
  for (const SlotMap::Range& range : real.ranges) {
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
