#include "client/slot_map.h"

#include <algorithm>

namespace quorate::client {

SlotMap SlotMap::fetch(Client& client) {
  const auto require = [&](bool condition) {
    if (!condition) throw RefusedError(client.address().text() + ": CLUSTER SLOTS gave a malformed answer");
  };
  const auto address_of = [&](const resp::Reply& node) {
    require(node.elements.size() >= 2);
    const std::string& host = node.elements[0].text;
    return Address{host.empty() ? client.address().host : host,
                   static_cast<std::uint16_t>(node.elements[1].integer)};
  };

  SlotMap map;
  const resp::Reply reply = client.demand({"CLUSTER", "SLOTS"});
  for (const resp::Reply& entry : reply.elements) {
    const std::vector<resp::Reply>& fields = entry.elements;
    require(fields.size() >= 3 && 0 <= fields[0].integer && fields[0].integer <= fields[1].integer &&
            fields[1].integer < kSlotCount);
    Range range{{static_cast<Slot>(fields[0].integer), static_cast<Slot>(fields[1].integer)},
                address_of(fields[2])};
    std::transform(fields.begin() + 3, fields.end(), std::back_inserter(range.replicas), address_of);
    map.ranges.push_back(std::move(range));
  }
  std::ranges::sort(map.ranges, {}, [](const Range& range) { return range.slots.first; });
  return map;
}

std::vector<SlotMap::Shard> SlotMap::shards() const {
  std::vector<Shard> shards;
  for (const Range& range : ranges) {
    auto shard = std::ranges::find(shards, range.primary, &Shard::primary);
    if (shard == shards.end()) shard = shards.insert(shard, {range.primary});
    shard->slots = shard->slots | SlotSet(range.slots.first, range.slots.last);
  }
  return shards;
}

bool SlotMap::complete() const {
  unsigned next = 0;
  for (const Range& range : ranges) {
    if (range.slots.first != next) return false;
    next = range.slots.last + 1;
  }
  return next == kSlotCount;
}

}  // namespace quorate::client
