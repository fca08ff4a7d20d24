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
// How long ago its latest data reached this machine, to a tick of the kernel. Zero for other sockets too.
Duration time_since_input(int socket);

}  // namespace quorate::os
