// Finds closed ports by opening TCP connections, whose refusals no kernel rate-limits.
#pragma once

#include <functional>
#include <map>
#include <memory>

#include "net/loop.h"
#include "net/resolver.h"

namespace quorate::node {

class PortProber {
 public:
  PortProber(net::Loop& loop, net::Resolver& resolver, std::function<void(const Address&)> on_refused);
  ~PortProber();

  // Tries the bus port of the node with this client address. It does nothing while an earlier try is out.
  void knock(const Address& node, Instant now);
  // Call it between turns. It reports refusals and gives up on old knocks.
  void collect(Instant now);

 private:
  struct Knock;

  net::Loop& loop_;
  net::Resolver& resolver_;
  std::function<void(const Address&)> on_refused_;
  std::map<Address, std::unique_ptr<Knock>> knocks_;
};

}  // namespace quorate::node
