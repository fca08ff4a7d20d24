// What the kernel knows about a TCP connection.
#pragma once

#include <cstdint>

#include "base/time.h"

namespace quorate::os {

struct SegmentCounts {
  std::uint32_t sent = 0;  // With data in them.
  std::uint32_t lost = 0;  // Sent again, less those that the far end has said that it got twice.
};

// Zeros if the socket is no TCP connection.
SegmentCounts segment_counts(int socket);
Duration least_round_trip(int socket);  // Likewise.

}  // namespace quorate::os
