// How the subscribers of wide patterns do without a link to every node while notifications are off.
#include <algorithm>

#include "gateway/clients/feed.h"

namespace quorate::gateway {

void Subscriber::share_lookout() {
  if (count(ChannelKind::kEvents) == 0) return leave_lookout();
  Lookout& lookout = owner_.lookout;
  if (lookout.found_events) return has_rested_ || !unheard_.empty() ? user_.on_subscription_broken() : void();
  if (lookout.holder == nullptr) lookout.holder = this;
  if (lookout.holder == this && !lookout.found_all_mute) {
    const Entry& twin = entries_.lower_bound({ChannelKind::kEvents, ""})->second;
    const auto is_mute = [](const auto& placed) {
      return !placed.second.needed || (placed.second.confirmed && placed.first->is_mute());
    };
    lookout.found_all_mute = twin.placed && !twin.feeds.empty() && std::ranges::all_of(twin.feeds, is_mute);
    has_rested_ &= !lookout.found_all_mute;
  }
  const bool may_rest = lookout.holder != this && (resting_ || lookout.found_all_mute);
  if (std::exchange(resting_, may_rest) != may_rest) due_ = Instant::min();
  has_rested_ |= resting_;
}

void Subscriber::leave_lookout() {
  resting_ = has_rested_ = false;
  if (owner_.lookout.holder == this) owner_.lookout = {.found_events = owner_.lookout.found_events};
}

}  // namespace quorate::gateway
