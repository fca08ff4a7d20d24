// Whether a copy's disk has space for its next snapshot, without which nothing could free it again.
#pragma once

#include <cstdint>

namespace quorate::replication {

enum class Room : std::uint8_t {
  kEnough,
  kSoon,  // Not now, but a snapshot that is under way will make some, if writes wait for it.
  kNone,
};

}  // namespace quorate::replication
