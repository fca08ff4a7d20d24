#include "node/clients/lost_slots.h"

#include "commands/listing.h"

namespace quorate::node {
namespace {

// For the new owner to serve the slots, for every node's map to say so, and for a client to act on that map.
constexpr Duration kNewsTakes = 2s;

}  // namespace

void LostSlots::update(const replication::View& view, bool leading, Instant now) {
  if (!(slots_ - view.slots).empty()) in_every_map_at_ = now + kNewsTakes;
  slots_ = view.slots;
  leading_ = leading;
  if (leading) led_ = led_ | view.slots;
  arriving_ = view.incoming && !(view.incoming->slots - view.slots).empty();
}

// The view and the routing arrive apart, so a range that is leaving may be in either.
SlotSet LostSlots::of_shard(const replication::View& view, const cluster::Routing& routing) {
  const cluster::Routing::Shard* const shard = routing.shard(view.shard);
  const SlotSet viewed = view.incoming ? view.slots | view.incoming->slots : view.slots;
  return shard != nullptr ? viewed | shard->slots | shard->had : viewed;
}

// A node with no shard refuses what it does not cover. SCAN may repeat keys, but a restart must not make KEYS
// do so for a client whose map is right.
SlotSet LostSlots::covered(const Connection& client, const commands::Command& command,
                           const replication::View* view, const cluster::Routing& routing) const {
  if (view == nullptr) return led_;
  const SlotSet slots = led_ | of_shard(*view, routing);
  const bool map_is_old = !leading_ && !client.readonly;
  return command.has(commands::kPaged) || map_is_old ? slots | inherited_ : slots;
}

// A gateway names the slots that it expects, and a scan's later pages have them in their cursor.
bool LostSlots::could_mislead(const Connection& client, const commands::Prepared& request) const {
  if ((client.map_fetched_at >= in_every_map_at_ && !arriving_) || client.gateway || client.in_multi ||
      client.listing || request.fault != commands::Prepared::Fault::kNone)
    return false;
  const commands::Command& command = *request.command;
  if (!command.has(commands::kListsKeys)) return command.has(commands::kFlushes);
  if (command.has(commands::kPaged) && request.args[1] != "0") return false;
  const SlotSet wanted = slots_to_list(command, request.args, SlotSet::all());
  return wanted.size() > 1 || !(wanted - slots_).empty();
}

}  // namespace quorate::node
