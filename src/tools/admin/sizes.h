// How much memory nodes and their slots hold, and whether more would fit.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "base/slots.h"
#include "client/client.h"
#include "tools/admin/session.h"

namespace quorate::tools {

// A node's answer to QUORATE SIZES.
struct Sizes {
  struct OfSlot {
    Slot slot;
    std::uint64_t keys;
    std::uint64_t bytes;
  };

  static Sizes fetch(const Address& node, const client::Access& access, Duration to_greet = 60s);
  // For a replica or a spare, as STATUS lists it. If it does not answer, `unmeasured` says so. Nothing if the
  // cluster has given the node up.
  static std::optional<Sizes> fetch_unless_failed(const Json& node, const Session& session);
  // A primary's, with the least `disk` of its shard's copies.
  static Sizes of_shard(const Address& primary, const Session& session);

  std::uint64_t keys_in(const SlotSet& wanted) const;
  std::uint64_t bytes_in(const SlotSet& wanted) const;
  std::uint64_t bytes() const { return bytes_in(SlotSet::all()); }

  std::uint64_t maxmemory = 0;
  std::uint64_t disk = UINT64_MAX;  // The most that its log and snapshot could take.
  std::vector<OfSlot> slots;        // Those that hold keys.
  std::string unmeasured;           // Unless it is empty, the error for a plan that adds data here.
};

// Sizes are estimates and a shard needs room to work in, so a plan may fill only this much of maxmemory.
inline constexpr unsigned kPlannedPercent = 95;
inline bool fits(std::uint64_t bytes, std::uint64_t maxmemory) {
  return maxmemory == 0 || bytes <= maxmemory / 100 * kPlannedPercent;
}

// A node needs room for its snapshot, the next one and a margin, or its shard stops growing.
inline constexpr unsigned kPlannedPercentOfDisk = 40;

std::string shown_bytes(std::uint64_t bytes);      // "12.3 MB"
std::string shown_limit(std::uint64_t maxmemory);  // The same, or "none".
SlotSet slots_of(const Json& ranges);              // From [[0, 99], [200, 200]].

}  // namespace quorate::tools
