#include "node/clients/supplies.h"

#include <algorithm>

#include "commands/arguments.h"
#include "os/clock.h"
#include "os/peer_end.h"
#include "os/tcp_info.h"

namespace quorate::node {
namespace {

using commands::Group;

constexpr Duration kLongestKernelTick = 10ms;

// XREADGROUP waits only with BLOCK.
bool may_wait(const commands::Prepared& request) {
  if (request.command->group != Group::kStream) return true;
  for (std::size_t i = 1; i < request.args.size() && !commands::is_word(request.args[i], "streams"); ++i) {
    if (commands::is_word(request.args[i], "block")) return true;
    if (commands::is_word(request.args[i], "group")) i += 2;
  }
  return false;
}

}  // namespace

void Supplies::note_keys(const Connection& client, const commands::Command& command) {
  const replication::Footprint keys = executor_.written_keys();
  if (!keys) return note_any(os::now());
  const bool adds = command.has(commands::kGrows | commands::kRunsOthers) ||
                    (keys->size() > 1 && command.group == Group::kGeneric);  // As RENAME does.
  // The node may have stalled since the dispatcher read its clock.
  const Instant at = adds ? os::now() : Instant();
  for (const std::uint64_t key : *keys) {
    Supply& supply = supplies_[key % kPlaces];
    if (adds) supply = {client.id, at, supply.supplier == client.id ? supply.by_others_at : supply.at};
    supply.untouched_key = adds && keys->size() == 1 ? key : 0;
  }
}

bool Supplies::may_pop_for_nobody(const Connection& client, const commands::Prepared& request) const {
  if (!request.command->has(commands::kBlocking) || !request.command->has(commands::kWrite) ||
      client.in_multi || request.fault != commands::Prepared::Fault::kNone)
    return false;
  const os::PeerEnd end = os::peer_end(client.fd());
  if (end >= (client.gateway ? os::PeerEnd::kPerhapsGone : os::PeerEnd::kGone)) return true;
  if (end == os::PeerEnd::kOpen || !may_wait(request)) return false;
  const Duration age = os::time_since_input(client.fd());
  const Instant arrived_by = os::now() - age + kLongestKernelTick;
  const replication::Footprint keys = executor_.keys_to_read(request);
  return !keys || std::ranges::any_of(*keys, [&](std::uint64_t key) {
    const Supply& supply = supplies_[key % kPlaces];
    const bool is_own = supply.supplier == client.id;
    if (is_own && supply.untouched_key == key) return false;  // It takes as much as it has just added.
    return std::max(is_own ? supply.by_others_at : supply.at, any_at_) > arrived_by;
  });
}

}  // namespace quorate::node
