#include "tools/admin/weights.h"

#include <thread>

namespace quorate::tools {
namespace {

constexpr Duration kTimeout = 10s;
constexpr const char* kKeysSampled = "16";

Weights slot_statistic(const client::SlotMap& map, const client::Access& access, std::string_view name) {
  Weights values(kSlotCount);
  for (const client::SlotMap::Range& range : map.ranges) {
    const resp::Reply reply =
        client::Client(range.primary, access, kTimeout)
            .demand({"CLUSTER", "SLOT-STATS", "SLOTSRANGE", std::to_string(range.slots.first),
                     std::to_string(range.slots.last)});
    for (const resp::Reply& slot : reply.elements) {
      const std::vector<resp::Reply>& fields = slot.elements.at(1).elements;
      for (std::size_t field = 0; field < fields.size(); field += 2) {
        if (fields[field].text == name) values.at(slot.elements[0].integer) = fields.at(field + 1).integer;
      }
    }
  }
  return values;
}

std::uint64_t mean_key_size(client::Client& client, Slot slot) {
  const resp::Reply keys = client.demand({"CLUSTER", "GETKEYSINSLOT", std::to_string(slot), kKeysSampled});
  for (const resp::Reply& key : keys.elements) client.queue({"MEMORY", "USAGE", key.text});
  std::uint64_t bytes = 0;
  for (std::size_t left = keys.elements.size(); left > 0; --left) bytes += client.receive().integer;
  return keys.elements.empty() ? 0 : bytes / keys.elements.size();
}

}  // namespace

Weights weigh_data(const client::SlotMap& map, const client::Access& access) {
  Weights weights = slot_statistic(map, access, "key-count");
  for (const client::SlotMap::Range& range : map.ranges) {
    client::Client client(range.primary, access, kTimeout);
    for (Slot slot = range.slots.first; slot <= range.slots.last; ++slot) {
      if (weights[slot] != 0) weights[slot] *= mean_key_size(client, slot);
    }
  }
  return weights;
}

Weights weigh_load(const client::SlotMap& map, const client::Access& access, Duration window) {
  const Weights before = slot_statistic(map, access, "commands");
  std::this_thread::sleep_for(window);
  Weights weights = slot_statistic(map, access, "commands");
  for (Slot slot = 0; slot < kSlotCount; ++slot) weights[slot] -= std::min(weights[slot], before[slot]);
  return weights;
}

}  // namespace quorate::tools
