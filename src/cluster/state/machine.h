// Which nodes share a machine, and so its memory.
#pragma once

#include <set>
#include <string_view>
#include <utility>

#include "base/address.h"

namespace quorate::cluster {

inline bool on_loopback(const Address& address) {
  return address.host.starts_with("127.") || address.host == "::1" || address.host == "localhost";
}

// Those that have `self`'s host label, or all of them if it is on loopback, where only its own machine can
// reach it. Itself counts. A node that was emptied leaves its old id at its address, and counts once.
template <typename Nodes, typename Node>
unsigned nodes_on_machine(const Nodes& nodes, const Node& self) {
  const bool all = on_loopback(self.address);
  std::set<std::pair<std::uint16_t, std::string_view>> addresses;
  for (const Node& node : nodes) {
    if (node.address.port != 0 && (all || node.host == self.host))
      addresses.emplace(node.address.port, node.address.host);
  }
  return static_cast<unsigned>(addresses.size());
}

}  // namespace quorate::cluster
