// Every server of a Redis or Valkey side, replicas too, each by its own word. A failover there can leave two
// primaries for a while, and the old one does not know.
#pragma once

#include <absl/functional/function_ref.h>

#include "tools/migrate/side.h"

namespace quorate::migrate {

// One server's word on the other nodes of its cluster. It lists a dead node as connected whenever it is
// dialling that node again, so a node that it has listed as failed is up only once that node has answered it.
class Sightings {
 public:
  bool is_up(const ClusterNode& node);

 private:
  std::map<Address, std::string> last_pong_at_failure_;
};

class Servers {
 public:
  struct Server {
    std::optional<client::Client> client;  // None if it did not answer.
    Sightings sightings;
    std::string trouble;         // Why not.
    std::string run;             // One process may have several addresses.
    bool serves = false;         // As a primary that has slots, or that is in no cluster.
    bool expected = false;       // Another server says that it is up.
    std::vector<Address> named;  // The servers that it says are up.
  };

  explicit Servers(const Side& side) : side_(side) {}

  // Asks all that the side has ever been seen to have, and those that they name.
  void look();
  std::map<Address, Server>& all() { return servers_; }
  // As of the last look: why it is not certain that each of `shards` has one primary and no other.
  Obstacles obstacles(std::size_t shards) const;
  // Waits a little for each replica to have all that its primary has now. One that lacks some could be
  // promoted.
  Obstacles await_replicas();

 private:
  void ask_once(const Address& address, Server& server) const;
  void ask(const Address& address, Server& server) const;

  const Side& side_;
  std::map<Address, Server> servers_;
};

// Closes the server's other connections that have such a name, so that no request on its way there can run.
void close_connections(client::Client& server, absl::FunctionRef<bool(const std::string& name)> chosen);

// Sentinel may have promoted a replica that the primary never named. Its word comes through the feed of a
// side that is `followed`, and otherwise this listens for it.
Obstacles sentinel_obstacles(const Side& side, bool followed);

}  // namespace quorate::migrate
