// Which node serves each slot, as CLUSTER SLOTS tells it.
#pragma once

#include <vector>

#include "base/address.h"
#include "base/slots.h"
#include "client/client.h"

namespace quorate::client {

struct SlotMap {
  struct Range {
    SlotRange slots;
    Address primary;
    std::vector<Address> replicas;
    friend bool operator==(const Range&, const Range&) = default;
  };

  struct Shard {
    Address primary;
    SlotSet slots;
    friend bool operator==(const Shard&, const Shard&) = default;
  };

  // Throws RefusedError or ConnectionError.
  static SlotMap fetch(Client& client);
  // The same from CLUSTER SHARDS, with a hole where a primary has failed. Quorate's CLUSTER SLOTS names a
  // stand-in there, which may be another shard's primary, so a tool that needs every key must ask this.
  static SlotMap fetch_owners(Client& client);

  // Throws RefusedError unless each of those slots has a primary.
  void require_primaries(const SlotSet& wanted) const;
  bool complete() const;
  std::vector<Shard> shards() const;  // In the order of their first slots.
  friend bool operator==(const SlotMap&, const SlotMap&) = default;

  std::vector<Range> ranges;  // In the order of their slots.
};

}  // namespace quorate::client
