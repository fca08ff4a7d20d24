// A blocking client for a whole cluster. One thread at a time may use it.
#pragma once

#include <map>

#include "client/map_watcher.h"

namespace quorate::client {

struct Routed {
  Slot slot;
  Command command;
};

// It sends each command to its slot's primary, follows MOVED, and repeats what did not happen for up to
// `timeout`, after which the refusal is the reply. A command is never sent again once it may have run: the
// loss of a connection with commands in flight throws ConnectionError.
class ClusterClient {
 public:
  // Throws RefusedError or ConnectionError if no seed gives a complete map.
  ClusterClient(std::vector<Address> seeds, const Access& access, Duration timeout);
  ClusterClient(std::shared_ptr<MapWatcher> watcher, const Access& access, Duration timeout);

  resp::Reply call(Slot slot, Command command);
  // The replies come in the order of the commands. All nodes work at once.
  std::vector<resp::Reply> pipeline(const std::vector<Routed>& commands);

  // The connection to the slot's primary. It stays open until it fails.
  Client& client_for(Slot slot);
  std::shared_ptr<const SlotMap> map() const { return watcher_->map(); }

 private:
  Address owner_of(Slot slot);
  Client& client_at(const Address& node);
  std::vector<std::size_t> attempt(const std::vector<Routed>& commands,
                                   const std::vector<std::size_t>& pending, bool last,
                                   std::vector<resp::Reply>& replies);

  const Access access_;
  const Duration timeout_;
  const std::shared_ptr<MapWatcher> watcher_;
  std::map<Address, Client> clients_;
  std::map<Slot, Address> redirects_;  // They hold until the next fetch of the map.
  std::uint64_t fetches_seen_ = 0;
};

}  // namespace quorate::client
