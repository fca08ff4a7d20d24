#include "base/protocol.h"

#include <fmt/core.h>

#include <array>

namespace quorate {
namespace {

constexpr std::string_view kWayUp =
    "upgrade every node to 0.3.1 first, and forget those that are gone, until the level is 4; or stop every "
    "node, install this release, and start them";

}  // namespace

std::string releases_of(ProtocolLevel highest) {
  constexpr std::array kNames{"0.1", "0.2.0", "0.2.1", "0.3.0", "0.3.1", "0.4"};
  return highest < kNames.size() ? kNames[highest] : "a later release";
}

std::string why_cluster_too_old() {
  return fmt::format("its cluster is below protocol level 4, the lowest that this release speaks; {}",
                     kWayUp);
}

std::string why_too_old(ProtocolLevel peers, ProtocolLevel needed) {
  if (peers < kLowestProtocolLevel)
    return fmt::format("it runs a release before 0.3.1, which this release cannot talk to; {}", kWayUp);
  return fmt::format(
      "it knows protocol level {}, and the cluster is at level {}; install a later release on it", peers,
      needed);
}

}  // namespace quorate
