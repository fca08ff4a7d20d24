// What any node, be it a primary, a replica or a spare, takes its cluster to be. It decides the requests that
// pass no primary's gate.
#pragma once

#include <cstdint>

namespace quorate::standby {

enum class NodeRole : std::uint8_t {
  kSource,     // Or it is in no pair.
  kUnchecked,  // A source that may have been replaced while this shard was down (B11).
  kPassive,    // A standby, or a source that has stopped.
};

}  // namespace quorate::standby
