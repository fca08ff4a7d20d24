// The bus's UDP socket: it sends and receives sealed datagrams, and notices closed ports.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <functional>
#include <vector>

#include "cluster/output.h"
#include "net/loop.h"
#include "net/resolver.h"
#include "node/bus/address_book.h"
#include "node/bus/datagram_auth.h"
#include "node/stats.h"

namespace quorate::node {

// Addresses are nodes' client addresses.
class DatagramPort {
 public:
  struct Events {
    std::function<void(const Address& from, std::string_view payload)> received;
    std::function<void(const Address& to)> refused;
  };

  DatagramPort(net::Loop& loop, os::Fd socket, std::string_view secret, RunId run, net::Resolver& resolver,
               BusStats& stats, Events events);

  void use_secrets(std::span<const std::string> secrets) { auth_.use_secrets(secrets); }
  void follow(const cluster::Map& map, Instant now) { book_.follow(map, now); }  // As AddressBook::follow.
  // The datagram is lost if the name is not resolved yet or the socket is full.
  void send(const cluster::Datagram& datagram, Instant now);

 private:
  struct Peer {
    DatagramAuth::Name name = 0;
    RunId run;                       // As senders last had it.
    std::vector<Address> spellings;  // How senders have named it.
  };

  Peer& peer_at(const os::Endpoint& endpoint);
  void send_to(const os::Endpoint& endpoint, const cluster::Datagram& datagram, Instant now);
  void transmit(const os::Endpoint& to, std::string_view datagram);
  void receive_some();
  void handle(const os::Endpoint& from, std::string_view datagram);
  void read_refusals();
  void refused(const os::Endpoint& endpoint);

  net::ReadWatch socket_;
  DatagramAuth auth_;
  net::Resolver& resolver_;
  AddressBook book_{resolver_};
  BusStats& stats_;
  Events events_;
  absl::flat_hash_map<std::string, Peer> peers_;  // By the endpoint's bytes.
};

}  // namespace quorate::node
