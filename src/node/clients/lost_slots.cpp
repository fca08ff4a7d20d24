#include "node/clients/lost_slots.h"

#include <algorithm>
#include <utility>

#include "commands/listing.h"

namespace quorate::node {
namespace {

// For the new owner to serve the slots, for every node's map to say so, and for a client to act on that map.
constexpr Duration kNewsTakes = 2s;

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
  const SlotSet past = led_ | inherited_ | routing.led_from_here;
  if (view == nullptr) return led_.empty() ? SlotSet() : past;
  const commands::Command& command = *request.command;
  const SlotSet own = of_shard(*view, routing);
  const SlotSet all = own | past;
  // A scan that began at another copy of the shard has none of this node's past.
  return !continues_scan(command, request.args, all) && continues_scan(command, request.args, own) ? own
                                                                                                   : all;
}

// Gateways and migrations check for themselves that they have reached every slot.
bool LostSlots::may_miss_a_shard(const Connection& client) const {
  return client.map_shown_at < shards_changed_at_ && !client.gateway && !client.is_of_migration();
}

resp::Reason LostSlots::send_for_map(Connection& client, const commands::Prepared& request, Instant now) {
  const commands::Command& command = *request.command;
  const bool was_told = std::exchange(client.map_fetched_at, now) >= shards_changed_at_;
  if (client.fetches_map_when_told()) {
    client.map_shown_at = now;
    if (const std::uint64_t digest = commands::FunctionChange::digest_of(command, request.args))
      refused_change_ = {digest, now};
  }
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
