// A client covers all keys by asking each primary in its map, which may be of any age. Slots may have left a
// node since, and the client may ask their new owner too early or never. A command with no key can get no
// MOVED, and the node cannot see the map's age.
//
// So SCAN lists the slots that have left too, and KEYS is refused (see reads::Lister). A flush cannot be
// passed on, since the new owner would lose writes that came after its own flush. A connection that is older
// than the loss is sent back for the map instead. So is any connection at the new owner until it serves the
// slots, since maps name it once the old owner has given them up. SCAN and KEYS get the same while they are
// not passed on.
//
// One refusal does while the old map still lists every shard. If it may not, a command for every shard is
// refused until there is evidence of a newer map, since many clients repeat it by the map that they have.
#pragma once

#include <optional>
#include <vector>

#include "cluster/routing.h"
#include "commands/scripts/function_change.h"
#include "node/clients/connection.h"
#include "replication/control.h"
#include "resp/refusals.h"

namespace quorate::node {

class LostSlots {
 public:
  void update(const replication::View& view, bool leading, Instant now);
  void update(const cluster::Routing& routing, Instant now);
  // The slots that some map may give to the view's shard.
  static SlotSet of_shard(const replication::View& view, const cluster::Routing& routing);
  // What this SCAN or KEYS must list: those, and the slots of the other shards that were led from
  // this address. `view` may be null.
  SlotSet covered(const commands::Prepared& request, const replication::View* view,
                  const cluster::Routing& routing) const;
  void inherit(SlotSet slots) { inherited_ = std::move(slots); }
  // Whether the request begins to cover only this shard's keys, for a client that may not know of the latest
  // loss.
  bool could_mislead(const Connection& client, const commands::Prepared& request) const;
  // Whether the primaries of the client's map may not include every shard.
  bool may_miss_a_shard(const Connection& client) const;
  // Notes that a request which could mislead is refused, and gives the reason.
  resp::Reason send_for_map(Connection& client, const commands::Prepared& request, Instant now);
  // The latest such change whose client then sends it to every primary again. See reads::RepeatedChanges.
  const commands::FunctionChange& refused_change() const { return refused_change_; }

 private:
  SlotSet slots_;
  SlotSet led_;
  SlotSet inherited_;
  bool arriving_ = false;
  Instant in_every_map_at_{};
  std::optional<ShardId> last_led_;
  std::vector<ShardId> owners_;  // Sorted. It is empty until every slot has had an owner.
  Instant shards_changed_at_{};  // The primaries of an earlier map may not include every shard.
  commands::FunctionChange refused_change_;
};

}  // namespace quorate::node
