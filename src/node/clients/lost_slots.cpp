#include "node/clients/lost_slots.h"

#include "commands/scan.h"

namespace quorate::node {
namespace {

// For the new owner to serve the slots, for every node's map to say so, and for a client to act on that map.
constexpr Duration kNewsTakes = 2s;

}  // namespace

void LostSlots::update(const replication::View& view, Instant now) {
  if (!(slots_ - view.slots).empty()) in_every_map_at_ = now + kNewsTakes;
  slots_ = view.slots;
  arriving_ = view.incoming && !(view.incoming->slots - view.slots).empty();
}

// A gateway names the slots that it expects, and a scan's later pages have them in their cursor.
bool LostSlots::could_mislead(const Connection& client, const commands::Prepared& request) const {
  if ((client.map_fetched_at >= in_every_map_at_ && !arriving_) || client.gateway || client.in_multi ||
      request.fault != commands::Prepared::Fault::kNone)
    return false;
  const auto beyond_own = [&](std::optional<Slot> only) { return !only || !slots_.contains(*only); };
  const commands::Command& command = *request.command;
  if (command.has(commands::kPaged))
    return request.args[1] == "0" && beyond_own(commands::only_slot_of_scan(request.args));
  if (command.has(commands::kListsKeys)) return beyond_own(commands::slot_of_pattern(request.args[1]));
  return command.has(commands::kFlushes);
}

}  // namespace quorate::node
