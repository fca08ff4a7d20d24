#include "client/slot_map.h"

#include <algorithm>

namespace quorate::client {
namespace {

const resp::Reply& field(const resp::Reply& pairs, std::string_view name) {
  for (std::size_t i = 0; i + 1 < pairs.elements.size(); i += 2) {
    if (pairs.elements[i].text == name) return pairs.elements[i + 1];
  }
  throw RefusedError("CLUSTER SHARDS gave no " + std::string(name));
}

}  // namespace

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

SlotMap SlotMap::fetch_owners(Client& client) {
  SlotMap map;
  const resp::Reply reply = client.demand({"CLUSTER", "SHARDS"});
  if (reply.elements.empty()) throw RefusedError(client.address().text() + " is in no cluster", true);
  for (const resp::Reply& shard : reply.elements) {
    std::optional<Address> primary;
    std::vector<Address> replicas;
    for (const resp::Reply& node : field(shard, "nodes").elements) {
      if (field(node, "health").text == "fail") continue;
      const Address address{field(node, "endpoint").text,
                            static_cast<std::uint16_t>(field(node, "port").integer)};
      field(node, "role").text == "master" ? void(primary = address) : replicas.push_back(address);
    }
    const std::vector<resp::Reply>& ends = field(shard, "slots").elements;
    for (std::size_t i = 0; primary && i + 1 < ends.size(); i += 2) {
      const std::int64_t first = ends[i].integer, last = ends[i + 1].integer;
      if (first < 0 || first > last || last >= kSlotCount)
        throw RefusedError("CLUSTER SHARDS gave a malformed answer");
      map.ranges.push_back({{static_cast<Slot>(first), static_cast<Slot>(last)}, *primary, replicas});
    }
  }
  std::ranges::sort(map.ranges, {}, [](const Range& range) { return range.slots.first; });
  return map;
}

void SlotMap::require_primaries(const SlotSet& wanted) const {
  SlotSet left = wanted;
  for (const Range& range : ranges) left = left - SlotSet(range.slots.first, range.slots.last);
  if (!left.empty()) throw RefusedError("slots " + left.text() + " have no live primary; see quorate status");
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
