// Where the nodes are that announce a name. A name's answer is trusted only for the run under which it was
// given, since a node may restart at another address, and caches go on giving the old one for a while. The
// address from which a run is heard outranks its name. For the bus thread.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <map>

#include "cluster/state/map.h"
#include "net/resolver.h"

namespace quorate::node {

class AddressBook {
 public:
  struct Sighting {
    os::Endpoint from;
    Instant at;
  };

  explicit AddressBook(net::Resolver& resolver) : resolver_(resolver) {}

  // Looks up the names of new runs, and goes on renewing each until its run is heard there. Call it each
  // turn.
  void follow(const cluster::Map& map, Instant now);
  void heard(RunId run, const os::Endpoint& from, Instant now);
  // Where the run was last heard, if it has a name and that is not `answer`.
  const Sighting* elsewhere(RunId run, const std::optional<os::Endpoint>& answer) const;

 private:
  struct Doubt {
    RunId run;
    Address name;
    Instant until;
  };

  void note(const cluster::NodeEntry& entry, Instant now);
  void renew_one(Instant now);

  net::Resolver& resolver_;
  std::uint64_t revision_ = 0;
  std::map<NodeId, RunId> runs_;                                           // Of the nodes with names.
  absl::flat_hash_map<std::uint64_t, std::optional<Sighting>> sightings_;  // Of each of those runs.
  std::deque<Doubt> doubts_;                                               // The next to be renewed is first.
  Instant renew_at_{};
};

}  // namespace quorate::node
