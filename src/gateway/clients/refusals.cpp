// What a client's refusals mean for the requests that it has already sent (N7). As at a node, a PipelineOrder
// keeps them, and those for a refused request's slot are refused too, so that a retry keeps their order. A
// flush, or a script with no key, counts as a request for every slot.
#include <algorithm>
#include <functional>

#include "base/testing.h"
#include "gateway/clients/clients.h"
#include "gateway/forwarding/errors.h"

namespace quorate::gateway {
namespace {

using resp::Reason;

std::optional<Slot> slot_or_all(Slot slot) { return slot == kNoSlot ? std::nullopt : std::optional(slot); }

// A request's keys, as a PipelineOrder takes them.
struct HashedKeys {
  explicit HashedKeys(const Reach& reach) : any(reach.any_key), adds_nothing(reach.adds_nothing) {
    std::ranges::transform(reach.keys, std::back_inserter(hashes), std::hash<std::string_view>());
  }
  replication::Footprint footprint() const { return any ? replication::Footprint() : hashes; }

  std::vector<std::uint64_t> hashes;
  bool any;
  bool adds_nothing;
};

}  // namespace

serving::PipelineOrder& Client::refusals() {
  return *(refusals_or_null ? refusals_or_null
                            : refusals_or_null = std::make_unique<serving::PipelineOrder>());
}

void Client::note_refusal(Reason reason, Slot slot, std::uint64_t until) {
  refusals().add({reason, slot_or_all(slot)}, until);
  refusals().add_keys(slot_or_all(slot), std::nullopt, position, until);
}

void Client::on_refusal(const Request& refused, Reason reason) {
  const Command& command = refused.command();
  if (command.slot == kNoSlot && !command.spans_slots()) return;
  const std::uint64_t until = socket != nullptr ? socket->arrived() : position;
  // The rest of its chain has been read, and lies behind the refusal all the same.
  const std::uint64_t behind = std::min(position, until - 1);
  refusals().add({reason, slot_or_all(command.slot)}, until);
  refusals().add_keys(slot_or_all(command.slot),
                      HashedKeys(reach_of(clients.parts().table, command)).footprint(), behind, until);
  for (Request* later = refused.later; later != nullptr && !QUORATE_BROKEN("N7_oom_chain");
       later = later->later)
    hold_back(*later, behind);
}

// A node refuses every read behind most refusals. A gateway lets more pass, since the many threads of an
// application often share one connection to it.
void Client::hold_back(Request& request, std::uint64_t at) {
  const Command& command = request.command();
  if (command.slot == kNoSlot && !command.spans_slots()) return;
  serving::PipelineOrder& order = refusals();
  const std::optional<Slot> slot = slot_or_all(command.slot);
  const HashedKeys keys(reach_of(clients.parts().table, command));
  const auto holds_back = [&](const serving::Refusal& earlier) {
    // A standby, or a shard that is short of copies, goes on answering reads as it did.
    if (!request.writes() &&
        (earlier.reason == Reason::kStandbyWrite || earlier.reason == Reason::kNoReplicas))
      return false;
    // A deletion may rely on the refused write of another key, so it passes only where it makes room.
    const bool may_pass =
        keys.adds_nothing && (!request.writes() || remedy_for(earlier.reason) == resp::Remedy::kRoom);
    return !may_pass || !slot || order.follows_refused_key(at, *slot, keys.footprint());
  };
  const serving::Refusal* const earlier = order.refusal_that_counts(at, slot, holds_back);
  if (earlier == nullptr) return;
  const Reason reason = earlier->reason;
  // If each refusal prolonged the one that caused it, a client that never pauses would be refused for good.
  if (order.refusal_before(at, slot) == nullptr) order.add({reason, slot}, order.end());
  order.add_keys(slot, keys.footprint(), at, order.end());

  const bool aborts =
      command.preamble_commands != 0 && reason != Reason::kStandbyWrite && !resp::worth_retrying(reason);
  const resp::Refusal error = error_behind(reason);
  (command.has_once ? request.trouble.unless_repeat : request.trouble.last_word) =
      std::make_unique<resp::Refusal>(aborts ? resp::Refusal(Reason::kDiscarded, {error.text}) : error);
  if (Sent* const sent = request.sent()) sent->overtaken = true;
}

resp::Refusal error_behind(Reason earlier) {
  const bool has_details = text_of(earlier).find("{}") != std::string_view::npos;
  return has_details ? try_again("An earlier request of this connection was refused") : earlier;
}

// A client learns of a failure only when that reply leaves, which may be long after the failure.
void Client::on_write_failed(Ticket ticket, bool in_doubt) {
  if (in_doubt) clients.caches().write_left_in_doubt(*this);
  const UntoldFailure earlier = untold_failure.value_or(UntoldFailure());
  untold_failure = {std::max(earlier.ticket, ticket), earlier.in_doubt || in_doubt};
}

void Client::extend_unawareness() {
  if (!untold_failure || socket == nullptr) return;
  const std::uint64_t until = socket->arrived();
  untold_failure->in_doubt ? refusals().add_doubt(until) : refusals().add_write(until);
  if (replies.has_left(untold_failure->ticket)) untold_failure.reset();
}

}  // namespace quorate::gateway
