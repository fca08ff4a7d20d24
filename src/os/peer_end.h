// How far a connection's peer has closed it, as this machine knows at this moment.
#pragma once

#include <cstdint>

namespace quorate::os {

// TCP sends the same packet for a full close and for a close of the sending side. The kernel can tell the two
// apart only after a reset, or if the peer's socket is in the same network namespace.
enum class PeerEnd : std::uint8_t {
  kOpen,
  kOnlyReads,
  kPerhapsGone,  // It sends no more.
  kGone,
};

// It makes no difference that input is still to be read.
PeerEnd peer_end(int socket);

}  // namespace quorate::os
