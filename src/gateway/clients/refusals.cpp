#include "gateway/clients/refusals.h"

#include <algorithm>
#include <functional>
#include <vector>

#include "base/testing.h"
#include "gateway/clients/call.h"
#include "gateway/forwarding/errors.h"
#include "resp/errors.h"

namespace quorate::gateway {
namespace {

constexpr std::hash<std::string_view> kHashOfKey;

}  // namespace

Refusals::Refusal& Refusals::note(Slot number, std::string_view error, std::uint64_t position,
                                  std::uint64_t arrived) {
  latest_until_ = std::max(latest_until_, arrived);
  if (position >= sweep_at_) {
    absl::erase_if(slots_, [&](const auto& each) { return each.second.until <= position; });
    sweep_at_ = latest_until_;
  }
  Refusal& slot = slots_[number];
  if (slot.until <= position) slot = {};
  slot.until = std::max(slot.until, arrived);
  slot.error = as_worded(resp::reason_of(error), error);
  return slot;
}

void Refusals::add(const Request& refused, std::string_view error, std::uint64_t position,
                   std::uint64_t arrived) {
  Refusal& slot = note(refused.command().slot, error, position, arrived);
  const Reach reach = reach_of(table_, refused.command());
  for (const std::string_view key : reach.keys) slot.keys.insert(kHashOfKey(key));
  slot.any_key |= reach.any_key;
  for (Request* behind = refused.later; behind != nullptr && !QUORATE_BROKEN("N7_oom_chain");
       behind = behind->later)
    refuse_if_dependent(*behind, slot);
}

void Refusals::judge(Request& request, std::uint64_t position) {
  if (QUORATE_BROKEN("N7_oom_input")) return;
  const Command& command = request.command();
  if (command.spans_slots()) {
    // The order of the table differs between runs, so a tie goes by the slot.
    const auto latest = std::ranges::max_element(
        slots_, {}, [](const auto& each) { return std::pair(each.second.until, each.first); });
    if (latest == slots_.end() || position >= latest->second.until) return;
    Refusal all{latest->second.until, latest->second.error};
    return refuse_if_dependent(request, slots_[kNoSlot] = std::move(all));
  }
  if (command.slot == kNoSlot) return;
  for (const Slot slot : {command.slot, kNoSlot}) {
    const auto found = slots_.find(slot);
    if (found != slots_.end() && position < found->second.until) refuse_if_dependent(request, found->second);
  }
}

void Refusals::refuse_if_dependent(Request& request, Refusal& slot) const {
  // A standby, or a shard that is short of copies, goes on answering reads as it did.
  const bool is_standby = slot.error.reason == resp::Reason::kStandbyWrite;
  if ((is_standby || slot.error.reason == resp::Reason::kNoReplicas) && !request.writes()) return;
  const Reach reach = reach_of(table_, request.command());
  const auto is_refused = [&](std::string_view key) { return slot.keys.contains(kHashOfKey(key)); };
  // A deletion may rely on the refused write of another key, so it passes only where it is needed to make
  // room.
  const resp::Remedy remedy = resp::remedy_for(resp::reason_of(resp::root_error(slot.error.text)));
  const bool may_pass = reach.adds_nothing && (!request.writes() || remedy == resp::Remedy::kRoom);
  if (may_pass && !slot.any_key && std::ranges::none_of(reach.keys, is_refused)) return;
  for (const std::string_view key : reach.keys) slot.keys.insert(kHashOfKey(key));
  slot.any_key |= reach.any_key;
  const bool aborts =
      request.command().preamble_commands != 0 && !is_standby && !resp::worth_retrying(slot.error.reason);
  (request.command().has_once ? request.trouble.unless_repeat : request.trouble.last_word) =
      std::make_unique<resp::Refusal>(aborts ? resp::Refusal(resp::Reason::kDiscarded, {slot.error.text})
                                             : slot.error);
  if (Sent* const sent = request.sent()) sent->overtaken = true;
}

}  // namespace quorate::gateway
