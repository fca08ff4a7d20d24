#include "base/protocol.h"

#include <fmt/core.h>

namespace quorate {

std::string why_too_old(ProtocolLevel peers, ProtocolLevel needed) {
  if (peers < kFirstProtocolLevel)
    return "it runs release 56c292e or an earlier one, which this release cannot talk to; stop every node, "
           "install this release, and start them";
  if (peers == kFirstProtocolLevel)
    return "it runs release 0.2.0, which this release cannot talk to; upgrade every node to 0.2.1 first, or "
           "stop every node, install this release, and start them";
  return fmt::format(
      "it knows protocol level {}, and the cluster is at level {}; install a later release on it", peers,
      needed);
}

}  // namespace quorate
