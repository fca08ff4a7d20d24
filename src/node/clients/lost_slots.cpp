#include "node/clients/lost_slots.h"

#include <algorithm>
#include <utility>

#include "commands/listing.h"

namespace quorate::node {
namespace {

// For the new owner to serve the slots, for every node's map to say so, and for a client to act on that map.
constexpr Duration kNewsTakes = 2s;

// redis-py fetches the map after each CLUSTERDOWN, but at one node only, so the others cannot see that.
bool fetches_map_when_told(const Connection& client) {
  return client.extras_or_null && client.extras_or_null->library_name.starts_with("redis-py");
}

bool has_given_slots_away(const cluster::Routing::Shard& shard) {
  return !shard.slots.empty() && !(shard.had - shard.slots).empty();
}

}  // namespace

void LostSlots::update(const replication::View& view, bool leading, Instant now) {
  if (!(slots_ - view.slots).empty()) in_every_map_at_ = now + kNewsTakes;
  slots_ = view.slots;
  if (leading) led_ = led_ | view.slots;
  if (leading && std::exchange(last_led_, view.shard).value_or(view.shard) != view.shard)
    shards_changed_at_ = now;
  arriving_ = view.incoming && !(view.incoming->slots - view.slots).empty();
}

void LostSlots::update(const cluster::Routing& routing, Instant now) {
  std::vector<ShardId> owners;
  std::size_t owned = 0;
  for (const cluster::Routing::Shard& shard : routing.shards) {
    if (!shard.slots.empty()) owners.push_back(shard.id);
    owned += shard.slots.size();
  }
  if (owners_.empty() && owned < kSlotCount) return;
  if (owners_.empty()) may_have_grown_before_ = std::ranges::any_of(routing.shards, has_given_slots_away);
  std::ranges::sort(owners);
  if (!owners_.empty() && !std::ranges::includes(owners_, owners)) shards_changed_at_ = now;
  owners_ = std::move(owners);
}

// The view and the routing arrive apart, so a range that is leaving may be in either.
SlotSet LostSlots::of_shard(const replication::View& view, const cluster::Routing& routing) {
  const cluster::Routing::Shard* const shard = routing.shard(view.shard);
  const SlotSet viewed = view.incoming ? view.slots | view.incoming->slots : view.slots;
  return shard != nullptr ? viewed | shard->slots | shard->had : viewed;
}

// A node with no shard refuses what it does not cover. A client whose map is right gets some keys twice,
// which is safer than that another client misses them.
SlotSet LostSlots::covered(const commands::Prepared& request, const replication::View* view,
                           const cluster::Routing& routing) const {
  if (view == nullptr) return led_;
  const commands::Command& command = *request.command;
  const SlotSet own = of_shard(*view, routing);
  const SlotSet all = own | led_ | inherited_;
  // A scan that began at another copy of the shard has none of this node's past.
  return !continues_scan(command, request.args, all) && continues_scan(command, request.args, own) ? own
                                                                                                   : all;
}

// Gateways and migrations check for themselves that they have reached every slot.
bool LostSlots::may_miss_a_shard(const Connection& client) const {
  return client.map_shown_at < shards_changed_at_ && !client.gateway && !client.is_of_migration();
}

bool LostSlots::may_start_over(const Connection& client) const {
  return (may_have_grown_before_ || shards_changed_at_ != Instant()) && fetches_map_when_told(client);
}

resp::Reason LostSlots::send_for_map(Connection& client, const commands::Command& command,
                                     Instant now) const {
  const bool was_told = std::exchange(client.map_fetched_at, now) >= shards_changed_at_;
  if (fetches_map_when_told(client)) client.map_shown_at = now;
  return was_told && command.has(commands::kForEveryShard) && may_miss_a_shard(client)
             ? resp::Reason::kOldMap
             : resp::Reason::kSlotsChanging;
}

// A gateway names the slots that it expects, and a scan's later pages have them in their cursor. A read in a
// transaction is the way to ask for this shard's keys alone.
bool LostSlots::could_mislead(const Connection& client, const commands::Prepared& request) const {
  if (request.fault != commands::Prepared::Fault::kNone) return false;
  const commands::Command& command = *request.command;
  if (client.gateway || client.listing || (client.in_multi && !command.has(commands::kWrite))) return false;
  if (command.has(commands::kForEveryShard) && may_miss_a_shard(client)) return true;
  if (client.map_fetched_at >= in_every_map_at_ && !arriving_) return false;
  if (!command.has(commands::kListsKeys)) return command.has(commands::kFlushes);
  if (command.has(commands::kPaged) && request.args[1] != "0") return false;
  const SlotSet wanted = slots_to_list(command, request.args, SlotSet::all());
  return wanted.size() > 1 || !(wanted - slots_).empty();
}

}  // namespace quorate::node
