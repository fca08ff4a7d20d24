// A client covers all keys by asking each primary in its map. If slots have left a node since the client
// fetched that map, it may ask both their old and their new owner at the wrong time, or the new one never.
// The old owner is the only one that can tell, so it sends the client back for the map. So does the new owner
// until it serves them, since maps name it once the old one has given them up.
#pragma once

#include "node/clients/connection.h"
#include "replication/control.h"

namespace quorate::node {

class LostSlots {
 public:
  void update(const replication::View& view, Instant now);
  // Whether the request begins to cover all keys, for a client that may not know of the latest loss.
  bool could_mislead(const Connection& client, const commands::Prepared& request) const;

 private:
  SlotSet slots_;
  bool arriving_ = false;
  Instant in_every_map_at_{};
};

}  // namespace quorate::node
