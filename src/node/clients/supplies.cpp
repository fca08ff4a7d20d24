#include "node/clients/supplies.h"

#include <algorithm>

#include "commands/arguments.h"
#include "commands/parts.h"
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

std::size_t Supplies::keys_in(Slot slot) const { return executor_.parts().db.count(slot); }

// A list or sorted set has elements for as long as it exists. A stream may exist with nothing to give.
void Supplies::note_keys(const Connection& client, const commands::Prepared& request,
                         std::size_t keys_before) {
  const commands::Command& command = *request.command;
  const replication::Footprint keys = executor_.written_keys();
  if (!keys) return note_any(os::now());
  const bool adds = command.has(commands::kGrows | commands::kRunsOthers);
  const bool may_be_first = keys->size() > 1 || !request.slot || command.has(commands::kRunsOthers) ||
                            keys_in(*request.slot) > keys_before || (command.group == Group::kStream && adds);
  // The node may have stalled since the dispatcher read its clock.
  const Instant at = may_be_first ? os::now() : Instant();
  for (const std::uint64_t key : *keys) {
    Supply& supply = supplies_[key % kPlaces];
    supply = {std::max(supply.at, at), key, client.id};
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
  // What the client's own earlier requests have left there is meant for it.
  return !keys || std::ranges::any_of(*keys, [&](std::uint64_t key) {
    const Supply& supply = supplies_[key % kPlaces];
    return std::max(supply.at, any_at_) > arrived_by &&
           (supply.last_key != key || supply.last_writer != client.id);
  });
}

}  // namespace quorate::node
