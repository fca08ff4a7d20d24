// Opens Relays, to the cluster's other nodes and nowhere else.
#pragma once

#include <algorithm>

#include "cluster/routing.h"
#include "net/resolver.h"
#include "node/clients/clients.h"
#include "node/clients/relay.h"
#include "node/trust.h"

namespace quorate::node {

class Relays {
 public:
  Relays(net::Loop& loop, net::Resolver& resolver, const Trust& trust, const Clients& clients)
      : loop_(loop), resolver_(resolver), trust_(trust), clients_(clients) {}

  // Null if it cannot or may not.
  std::unique_ptr<Relay> open(std::string_view address, const cluster::Routing& routing, Instant now) {
    const auto node =
        std::ranges::find_if(routing.nodes, [&](const auto& each) { return each.address.text() == address; });
    if (node == routing.nodes.end() || &*node == &routing.nodes[routing.self] ||
        std::cmp_greater(count_.use_count(), std::min(kMostRelays, clients_.limit() / 8)))
      return nullptr;
    const auto endpoint = resolver_.find(node->address, now);
    os::Fd socket = endpoint ? os::start_connect(*endpoint) : os::Fd();
    if (!socket) return nullptr;
    os::keep_alive(socket.get(), 6s);
    os::retransmit_soon(socket.get());
    auto relay = std::make_unique<Relay>(loop_, count_);
    const net::TlsContext* const tls = trust_.for_clients();
    relay->open(std::move(socket), tls != nullptr ? tls->connect(node->address.host) : nullptr);
    return relay;
  }

 private:
  static constexpr std::size_t kMostRelays = 512;  // They use descriptors that are kept from clients.

  net::Loop& loop_;
  net::Resolver& resolver_;
  const Trust& trust_;
  const Clients& clients_;
  const std::shared_ptr<const void> count_ = std::make_shared<char>();
};

}  // namespace quorate::node
