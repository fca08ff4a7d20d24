// How a client that unsubscribes first gets the messages that were published before.
#include <algorithm>

#include "gateway/clients/feed.h"

namespace quorate::gateway {

bool Subscriber::catch_up(ChannelKind kind, const std::vector<std::string>& names, std::uint64_t position) {
  if (std::exchange(caught_up_for_, position) == position) return true;
  for (const std::string& name : names) {
    const auto entry = entries_.find({kind, name});
    if (entry == entries_.end()) continue;
    for (const auto& [node, feed] : feeds_) {
      if (!entry->second.feeds.contains(feed.get()) && !feed->leaving.contains(entry->first)) continue;
      if (!feed->debt) feed->debt = Feed::Debt{};
      feed->debt->lanes |= entry->second.lanes;
      catching_up_until_ = dialler_.host.now() + kFeedPatience;
    }
  }
  for (const auto& [node, feed] : feeds_) feed->ask_for_messages();
  due_ = std::min(due_, catching_up_until_);
  return catching_up_until_ == kNever;
}

// A silent hub or node must not keep the client from unsubscribing.
void Subscriber::pursue_messages(Instant now) {
  for (const auto& [node, feed] : feeds_)
    now >= catching_up_until_ ? feed->debt.reset() : feed->ask_for_messages();
  end_catching_up();
  due_ = std::min(due_, catching_up_until_);
}

void Subscriber::take_mark(Feed& feed, std::int64_t mark) {
  feed.asked_for_messages = false;
  if (!feed.debt) return;
  if (!feed.debt->asked) return feed.ask_for_messages();  // That answer was for an earlier command.
  feed.debt->mark = feed.debt->lanes != 0 ? mark : 0;
  if (feed.debt->mark != 0) return retry_soon();
  feed.debt.reset();
  end_catching_up();
}

void Subscriber::end_catching_up() {
  const auto owes = [](const auto& each) { return each.second->debt.has_value(); };
  if (std::ranges::none_of(feeds_, owes) && std::exchange(catching_up_until_, kNever) != kNever)
    user_.on_subscribed("");
}

}  // namespace quorate::gateway
