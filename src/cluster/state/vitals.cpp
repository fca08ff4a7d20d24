#include "cluster/state/vitals.h"

#include <fmt/format.h>

#include "cluster/state/machine.h"
#include "cluster/state/map.h"

namespace quorate::cluster {
namespace {

// The live nodes with the least and the greatest value, the first of equals.
template <typename Value>
std::pair<const NodeEntry*, const NodeEntry*> extremes(const Map& map, Value value) {
  const NodeEntry *least = nullptr, *greatest = nullptr;
  for (const NodeEntry& entry : map.nodes()) {
    if (!entry.alive() || entry.vitals.node_timeout_ms == 0) continue;
    if (!least || value(entry) < value(*least)) least = &entry;
    if (!greatest || value(entry) > value(*greatest)) greatest = &entry;
  }
  return {least, greatest};
}

// A node's share of memory changes when another joins its machine, and the news takes a while.
bool share_is_current(const Map& map, const NodeEntry& node) {
  return node.vitals.memory_sharers == nodes_on_machine(map.nodes(), node);
}

}  // namespace

std::vector<std::string> differing_settings(const Map& map) {
  std::vector<std::string> differences;
  const auto compare = [&](std::string_view name, auto value, auto show, unsigned percent_allowed = 0) {
    const auto [least, greatest] = extremes(map, value);
    if (least == greatest) return;
    const std::uint64_t low = value(*least), high = value(*greatest);
    if (high - low <= high / 100 * percent_allowed) return;
    if (name == "maxmemory" && !(share_is_current(map, *least) && share_is_current(map, *greatest))) return;
    // An automatic one rises from 50% to 80% with the protocol's level, and that news takes a while too.
    if (name == "maxmemory" && low % 50 == 0 && low / 50 * 80 == high) return;
    differences.push_back(fmt::format("nodes differ in {}: it is {} at {}, and {} at {}", name, show(low),
                                      least->address.text(), show(high), greatest->address.text()));
  };
  compare(
      "ack-after", [](const NodeEntry& node) { return node.ack_after == AckAfter::kDisk; },
      [](bool disk) { return disk ? "disk" : "memory"; });
  compare(
      "node-timeout", [](const NodeEntry& node) { return node.vitals.node_timeout_ms; },
      [](std::uint64_t millis) { return fmt::format("{}ms", millis); });
  // Like machines differ a little in their memory, and so in a share of it.
  compare(
      "maxmemory",
      [](const NodeEntry& node) { return node.vitals.maxmemory == 0 ? UINT64_MAX : node.vitals.maxmemory; },
      [](std::uint64_t bytes) {
        return bytes == UINT64_MAX ? "unlimited" : fmt::format("{}mb", bytes >> 20);
      },
      10);
  return differences;
}

}  // namespace quorate::cluster
