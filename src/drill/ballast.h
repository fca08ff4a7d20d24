// Keys in every slot that are written before the faults and read back after them. They give catch-ups and
// slot moves something to carry.
#pragma once

#include <optional>

#include "client/slot_map.h"

namespace quorate::drill {

// Both may be repeated. They throw ConnectionError or RefusedError if the map is out of date.
void write_ballast(const client::SlotMap& map, const client::Access& access, unsigned keys);
// Says what is wrong with the keys outside the `lost` slots, if anything is.
std::optional<std::string> check_ballast(const client::SlotMap& map, const client::Access& access,
                                         unsigned keys, const SlotSet& lost);

// Sends each command to the primary of its first key, in pipelines, and returns the replies in no order.
// An error reply is thrown.
std::vector<std::pair<const client::Command*, resp::Reply>> pipeline(
    const client::SlotMap& map, const client::Access& access, const std::vector<client::Command>& commands);

}  // namespace quorate::drill
