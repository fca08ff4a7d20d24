// The slots that each primary served at the start. Reports are by these shards, whoever serves them later.
#pragma once

#include "client/slot_map.h"

namespace quorate::tools::bench {

struct Shards {
  explicit Shards(const client::SlotMap& map);

  std::vector<std::uint16_t> of_slot;
  std::vector<SlotSet> slots;
  std::vector<Address> primaries;
};

}  // namespace quorate::tools::bench
