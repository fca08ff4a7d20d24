// The slots that each primary served at the start. Reports are by these shards, whoever serves them later.
#pragma once

#include "client/slot_map.h"

namespace quorate::tools::bench {

struct Shards {
  // If the map is a gateway's, they are the shards behind it.
  Shards(const client::SlotMap& map, const client::Access& access);

  std::vector<std::uint16_t> of_slot;
  std::vector<SlotSet> slots;
  std::vector<Address> primaries;
};

}  // namespace quorate::tools::bench
