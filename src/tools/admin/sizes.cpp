#include "tools/admin/sizes.h"

#include <fmt/core.h>

#include <algorithm>
#include <numeric>

namespace quorate::tools {
namespace {

std::uint64_t sum(const Sizes& sizes, const SlotSet& wanted, std::uint64_t Sizes::OfSlot::*field) {
  return std::transform_reduce(
      sizes.slots.begin(), sizes.slots.end(), std::uint64_t{0}, std::plus(),
      [&](const Sizes::OfSlot& slot) { return wanted.contains(slot.slot) ? slot.*field : 0; });
}

}  // namespace

Sizes Sizes::fetch(const Address& node, const client::Access& access, Duration timeout) {
  client::Client client(node, access, timeout);
  const Json answer = administer(client, "SIZES");
  Sizes sizes{.maxmemory = answer.at("maxmemory"), .disk = answer.value("disk", UINT64_MAX)};
  for (const Json& slot : answer.at("slots")) sizes.slots.push_back({slot.at(0), slot.at(1), slot.at(2)});
  return sizes;
}

std::uint64_t least_disk_of_replicas(const Address& primary, const Session& session) {
  const Json& nodes = session.status().at("nodes");
  const auto leader = std::ranges::find_if(nodes, [&](const Json& node) {
    return node.at("role") == "primary" && node.at("address") == primary.text();
  });
  std::uint64_t least = UINT64_MAX;
  for (const Json& node : nodes) {
    if (leader == nodes.end() || node.at("role") != "replica" || node.at("failed") ||
        node.at("shard") != leader->at("shard"))
      continue;
    try {
      least =
          std::min(least, Sizes::fetch(client::parse_address(node.at("address")), session.access(), 3s).disk);
    } catch (const client::Error&) {
    }
  }
  return least;
}

std::uint64_t Sizes::keys_in(const SlotSet& wanted) const { return sum(*this, wanted, &OfSlot::keys); }

std::uint64_t Sizes::bytes_in(const SlotSet& wanted) const { return sum(*this, wanted, &OfSlot::bytes); }

std::string shown_bytes(std::uint64_t bytes) {
  const auto megabytes = static_cast<double>(bytes) / 1e6;
  return megabytes < 1000 ? fmt::format("{:.1f} MB", megabytes) : fmt::format("{:.1f} GB", megabytes / 1000);
}

std::string shown_limit(std::uint64_t maxmemory) { return maxmemory == 0 ? "none" : shown_bytes(maxmemory); }

SlotSet slots_of(const Json& ranges) {
  SlotSet slots;
  for (const Json& range : ranges) slots = slots | SlotSet(range.at(0), range.at(1));
  return slots;
}

}  // namespace quorate::tools
