#include "tools/admin/weights.h"

#include <thread>

namespace quorate::tools {
namespace {

constexpr Duration kWeighingTimeout = 10s;

Weights slot_statistic(const client::SlotMap& map, const client::Access& access, std::string_view name) {
  Weights values(kSlotCount);
  for (const client::SlotMap::Range& range : map.ranges) {
    const resp::Reply reply =
        client::Client(range.primary, access, kWeighingTimeout)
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

}  // namespace

Weights weigh_load(const client::SlotMap& map, const client::Access& access, Duration window) {
  const Weights before = slot_statistic(map, access, "commands");
  std::this_thread::sleep_for(window);
  Weights weights = slot_statistic(map, access, "commands");
  for (Slot slot = 0; slot < kSlotCount; ++slot) weights[slot] -= std::min(weights[slot], before[slot]);
  return weights;
}

}  // namespace quorate::tools
