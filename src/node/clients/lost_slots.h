// A client covers all keys by asking each primary in its map, which may be of any age. Slots may have left a
// node since, and the client may ask their new owner too early or never. A command with no key can get no
// MOVED, and the node cannot see the map's age.
//
// So SCAN and KEYS list the slots that have left too (see reads::Lister). A flush cannot be passed on, since
// the new owner would lose writes that came after its own flush. A connection that is older than the loss is
// sent back for the map instead. So is any connection at the new owner until it serves the slots, since maps
// name it once the old owner has given them up. SCAN and KEYS get the same while they are not passed on.
#pragma once

#include "cluster/routing.h"
#include "node/clients/connection.h"
#include "replication/control.h"

namespace quorate::node {

class LostSlots {
 public:
  void update(const replication::View& view, bool leading, Instant now);
  // The slots that some map may give to the view's shard.
  static SlotSet of_shard(const replication::View& view, const cluster::Routing& routing);
  // What this client's SCAN or KEYS must list: those, and the slots of the other shards that this node has
  // led. `view` may be null.
  SlotSet covered(const Connection& client, const commands::Command& command, const replication::View* view,
                  const cluster::Routing& routing) const;
  // What the next run must inherit. A replica's slots count, since it may be promoted and die before it
  // knows.
  SlotSet legacy() const { return led_ | slots_; }
  void inherit(SlotSet slots) { inherited_ = std::move(slots); }
  // Whether the request begins to cover only this shard's keys, for a client that may not know of the latest
  // loss.
  bool could_mislead(const Connection& client, const commands::Prepared& request) const;

 private:
  SlotSet slots_;
  SlotSet led_;
  SlotSet inherited_;
  bool leading_ = false;
  bool arriving_ = false;
  Instant in_every_map_at_{};
};

}  // namespace quorate::node
