// The gateways that have links to this node. It tells them when this node's own shard changes.
#pragma once

#include <cstdint>
#include <map>
#include <string>

#include "base/time.h"
#include "cluster/routing.h"
#include "commands/executor.h"
#include "resp/writer.h"

namespace quorate::node {

class Clients;
class Dispatcher;

// Writes a shard as docs/dev/gateway-protocol.md describes it.
void write_shard(resp::Writer& out, const cluster::Routing& routing, const cluster::Routing::Shard& shard);

class Gateways {
 public:
  Gateways(const Clients& clients, Dispatcher& dispatcher);

  void add_link(std::uint64_t client, std::string gateway, bool watches);
  void update(const cluster::Routing& routing);
  void tell_of_replacement(std::uint64_t generation);  // If that is news (B13).
  void tell_of_users(commands::Executor& executor);    // If they have changed.
  // Of gateways, not links.
  std::size_t count() const;

 private:
  struct Link {
    std::string gateway;
    bool watches = false;
  };

  void forget_closed();
  void tell_of_progress(Instant now);
  void tell_watchers(std::string_view push);

  const Clients& clients_;
  Dispatcher& dispatcher_;
  std::map<std::uint64_t, Link> links_;  // By client id. Some may have closed.
  std::size_t links_when_pruned_ = 0;
  std::string last_push_;
  std::size_t nodes_ = 0;
  std::uint64_t replaced_ = 0;
  std::uint64_t changes_of_users_ = 0;
  Instant next_progress_ = Instant::min();
};

}  // namespace quorate::node
