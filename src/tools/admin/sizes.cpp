#include "tools/admin/sizes.h"

#include <fmt/core.h>

#include <algorithm>
#include <numeric>
#include <thread>

#include "os/clock.h"

namespace quorate::tools {
namespace {

constexpr Duration kPatience = 5s;

std::uint64_t sum(const Sizes& sizes, const SlotSet& wanted, std::uint64_t Sizes::OfSlot::*field) {
  return std::transform_reduce(
      sizes.slots.begin(), sizes.slots.end(), std::uint64_t{0}, std::plus(),
      [&](const Sizes::OfSlot& slot) { return wanted.contains(slot.slot) ? slot.*field : 0; });
}

// A node that has just died is FAIL within seconds.
bool comes_to_fail(const Json& node, const Session& session) {
  const auto is_alive = [&](const Json& other) {
    return other.at("id") == node.at("id") && !other.at("failed");
  };
  const Json& nodes = session.status().at("nodes");
  const auto witness = std::ranges::find_if(
      nodes, [](const Json& other) { return other.at("role") == "primary" && !other.at("failed"); });
  if (witness == nodes.end()) return false;
  client::Client client(client::parse_address(witness->at("address")), session.access(), kPatience);
  for (const Instant until = os::now() + kPatience; os::now() < until; std::this_thread::sleep_for(200ms)) {
    if (std::ranges::none_of(administer(client, "STATUS").at("nodes"), is_alive)) return true;
  }
  return false;
}

}  // namespace

Sizes Sizes::fetch(const Address& node, const client::Access& access, Duration to_greet) {
  client::Client client(node, access, to_greet);
  client.call({"PING"});
  client.set_timeout(60s);  // The node reads every key.
  const Json answer = administer(client, "SIZES");
  Sizes sizes{.maxmemory = answer.at("maxmemory"), .disk = answer.value("disk", UINT64_MAX)};
  for (const Json& slot : answer.at("slots")) sizes.slots.push_back({slot.at(0), slot.at(1), slot.at(2)});
  return sizes;
}

std::optional<Sizes> Sizes::fetch_unless_failed(const Json& node, const Session& session) {
  try {
    return fetch(client::parse_address(node.at("address")), session.access(), kPatience);
  } catch (const client::Error& error) {
    if (comes_to_fail(node, session)) return std::nullopt;
    return Sizes{.unmeasured =
                     fmt::format("cannot tell whether the data fits a {}'s disk, so nothing was changed. "
                                 "Try again, or stop that node: {}",
                                 node.at("role").get<std::string>(), error.what())};
  }
}

Sizes Sizes::of_shard(const Address& primary, const Session& session) {
  const Json& nodes = session.status().at("nodes");
  const auto leader = std::ranges::find_if(nodes, [&](const Json& node) {
    return node.at("role") == "primary" && node.at("address") == primary.text();
  });
  Sizes sizes = fetch(primary, session.access());
  for (const Json& node : nodes) {
    if (leader == nodes.end() || node.at("role") != "replica" || node.at("failed") ||
        node.at("shard") != leader->at("shard"))
      continue;
    const Sizes replica = fetch_unless_failed(node, session).value_or(Sizes());
    sizes.disk = std::min(sizes.disk, replica.disk);
    if (!replica.unmeasured.empty()) sizes.unmeasured = replica.unmeasured;
  }
  return sizes;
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
