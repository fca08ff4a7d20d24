// How a subscriber finds out whether it has missed messages with a link that ended, or before one began.
#include <algorithm>

#include "gateway/clients/feed.h"

namespace quorate::gateway {

// What its node sends from now on is lost, unless another feed brings that too.
void Subscriber::note_break(Feed& feed) {
  abandon_leaving(feed);
  for (auto& [key, entry] : entries_) {
    const auto placement = entry.feeds.find(&feed);
    if (placement == entry.feeds.end() || !placement->second.confirmed) continue;
    // No other node has the messages that a primary had confirmed and not yet sent when it failed.
    if (key.first == ChannelKind::kShard && !entry.awaited) return user_.on_subscription_broken();
    if (placement->second.events_of) miss_events(feed);
    const auto covers = [&, lanes = entry.lanes](const auto& other) {
      return other.first != &feed && other.second.is_whole(lanes);
    };
    if (is_everywhere(key) && !entry.awaited && std::ranges::none_of(entry.feeds, covers))
      return user_.on_subscription_broken();
  }
}

// The answer comes behind them.
void Subscriber::await_last_events(Feed& feed, Placement& placement) {
  const std::optional<Slot> slot = std::exchange(placement.events_of, {});
  if (!slot || !placement.confirmed || !feed.ready()) return;
  feed.owes_events_of.insert(*slot);
  feed.request({"GATEWAY", "RUN"}, {.after_events_of = slot});
}

// A primary may have acknowledged changes whose events it had not sent. Only a twin can be spared, for as
// long as no node is seen to have notifications on.
void Subscriber::miss_events(const Feed& feed) {
  const auto names_events = [](const auto& each) {
    return each.first.first != ChannelKind::kEvents && is_of_events(each.first.first, each.first.second);
  };
  unheard_.insert(feed.node());
  if (!feed.is_mute() || owner_.lookout.found_events || std::ranges::any_of(entries_, names_events))
    user_.on_subscription_broken();
}

void Subscriber::abandon_leaving(Feed& feed) {
  if (!std::exchange(feed.owes_events_of, {}).empty()) miss_events(feed);
  for (const Key& key : std::exchange(feed.leaving, {})) {
    const auto entry = entries_.find(key);
    if (entry != entries_.end() && key.first == ChannelKind::kShard && !entry->second.awaited)
      user_.on_subscription_broken();
  }
}

void Subscriber::end_silent_feeds(Instant now) {
  for (auto next = feeds_.begin(); next != feeds_.end();) {
    Feed& feed = *(next++)->second;
    if (feed.asked.empty() ? feed.question_while_idle(now) : !feed.is_silent(now, Link::kLongestSilence))
      continue;
    for (auto& [key, entry] : entries_) {
      if (entry.feeds.contains(&feed) && entry.feeds.at(&feed).needed)
        entry.deaf_since = std::min(entry.deaf_since, feed.heard_at());
    }
    feed.fail("it does not answer");
  }
}

// A primary that the gateway cannot reach may go on publishing for others.
void Subscriber::close_if_deaf(Entry& entry, const std::vector<Source>& sources, Instant now) {
  const auto is_unheard = [&](const Source& source) {
    if (!source.publishes) return false;
    const auto feed = feeds_.find(source.node);
    const auto placed = feed != feeds_.end() ? entry.feeds.find(feed->second.get()) : entry.feeds.end();
    return placed == entry.feeds.end() || !placed->second.confirmed;
  };
  const bool deaf = !entry.awaited && std::ranges::any_of(sources, is_unheard);
  entry.deaf_since = deaf ? std::min(entry.deaf_since, now) : kNever;
  if (!deaf) return;
  due_ = std::min(due_, now + kLongestFeedPause);
  if (now >= entry.deaf_since + Link::kLongestSilence) user_.on_subscription_broken();
}

}  // namespace quorate::gateway
