// Takes the gateway's links to a primary through another node, while the path to that primary is blocked.
#pragma once

#include "gateway/core/directory.h"

namespace quorate::gateway {

class Detours {
 public:
  Detours(Dialler& dialler, const ShardMap& map, Directory& directory);
  ~Detours();

  // Call it at least every 100 ms.
  void turn(Instant now);

 private:
  class Probe;
  enum class Outcome : std::uint8_t { kUnknown, kOpen, kRelayIsFull, kClosed };
  // One way to a node.
  struct Way {
    std::unique_ptr<Probe> probe;
    Instant next_try = Instant::min();
  };
  struct Search {
    Way direct;
    Way relayed;
    Outcome of_relay_in_use = Outcome::kOpen;
  };

  bool is_primary(const Address& node) const;
  bool may_relay(const Address& node) const;
  // False once the node needs no detour.
  bool search(const Address& node, Search& search, Instant now);
  Outcome try_way(Way& way, const Address& node, const Address& first_hop, Instant now);
  void take(const Address& node, const Address& first_hop, bool keeps_links = false);

  Dialler& dialler_;
  const ShardMap& map_;
  Directory& directory_;
  std::map<Address, Search> searches_;
  Instant next_turn_ = Instant::min();
};

}  // namespace quorate::gateway
