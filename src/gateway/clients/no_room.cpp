#include "gateway/clients/no_room.h"

#include <algorithm>
#include <functional>
#include <vector>

#include "base/testing.h"
#include "gateway/clients/call.h"
#include "gateway/core/link.h"
#include "gateway/forwarding/errors.h"
#include "resp/errors.h"

namespace quorate::gateway {
namespace {

constexpr std::hash<std::string_view> kHashOfKey;

}  // namespace

void NoRoom::add(const Request& write, std::string_view reply, std::uint64_t position,
                 std::uint64_t arrived) {
  latest_until_ = std::max(latest_until_, arrived);
  if (position >= sweep_at_) {
    absl::erase_if(slots_, [&](const auto& each) { return each.second.until <= position; });
    sweep_at_ = latest_until_;
  }
  FullSlot& slot = slots_[write.command().slot];
  if (slot.until <= position) slot = {};
  slot.until = arrived;
  const std::string_view error = resp::root_error(error_text(reply));
  slot.error = as_worded(resp::reason_of(error), error);
  const Reach reach = reach_of(table_, write.command());
  for (const std::string_view key : reach.keys) slot.keys.insert(kHashOfKey(key));
  slot.any_key |= reach.any_key;
  for (Request* behind = write.later; behind != nullptr && !QUORATE_BROKEN("N7_oom_chain");
       behind = behind->later)
    refuse_if_dependent(*behind, slot);
}

void NoRoom::judge(Request& request, std::uint64_t position) {
  const auto found = slots_.find(request.command().slot);
  if (found != slots_.end() && found->first != kNoSlot && position < found->second.until &&
      !QUORATE_BROKEN("N7_oom_input"))
    refuse_if_dependent(request, found->second);
}

void NoRoom::refuse_if_dependent(Request& request, FullSlot& slot) const {
  const Reach reach = reach_of(table_, request.command());
  const auto is_refused = [&](std::string_view key) { return slot.keys.contains(kHashOfKey(key)); };
  if (reach.adds_nothing && !slot.any_key && std::ranges::none_of(reach.keys, is_refused)) return;
  for (const std::string_view key : reach.keys) slot.keys.insert(kHashOfKey(key));
  slot.any_key |= reach.any_key;
  const bool is_exec = request.command().preamble_commands != 0;
  (request.command().has_once ? request.trouble.unless_repeat : request.trouble.last_word) =
      std::make_unique<resp::Refusal>(is_exec ? resp::Refusal(resp::Reason::kDiscarded, {slot.error.text})
                                              : slot.error);
  if (Sent* const sent = request.sent()) sent->overtaken = true;
}

}  // namespace quorate::gateway
