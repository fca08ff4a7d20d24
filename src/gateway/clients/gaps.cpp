// How a subscriber finds out whether it has missed messages with a link that ended, or before one began.
#include <algorithm>

#include "gateway/clients/feed.h"

namespace quorate::gateway {

// What its node sends from now on is lost, unless another feed brings that too.
void Subscriber::note_break(Feed& feed) {
  if (!feed.leaving.empty()) suspects_.emplace(feed.node(), feed.run);
  abandon_leaving(feed);
  for (auto& [key, entry] : entries_) {
    const auto placement = entry.feeds.find(&feed);
    if (placement == entry.feeds.end() || !placement->second.confirmed) continue;
    // No other node has the messages that a primary had confirmed and not yet sent when it failed.
    if (key.first == ChannelKind::kShard && !entry.awaited) return user_.on_subscription_broken();
    if (const auto slot = placement->second.events_of) lost_events_.emplace(feed.node(), *slot);
    const auto covers = [&, lanes = entry.lanes](const auto& other) {
      return other.first != &feed && other.second.is_whole(lanes);
    };
    if (is_everywhere(key) && !entry.awaited && std::ranges::none_of(entry.feeds, covers))
      return user_.on_subscription_broken();
    // A mute node says on the next link whether it still is.
    if (key.first == ChannelKind::kEvents && feed.is_mute()) continue;
    if (!is_everywhere(key) && placement->second.needed) suspects_.emplace(feed.node(), feed.run);
  }
}

// The answer comes behind them.
void Subscriber::await_last_events(Feed& feed, Placement& placement) {
  const std::optional<Slot> slot = std::exchange(placement.events_of, {});
  if (!slot || !placement.confirmed || !feed.ready()) return;
  feed.owes_events_of.insert(*slot);
  feed.request({"GATEWAY", "RUN"}, {.after_events_of = slot});
}

// Only a failure excuses the loss of a primary's last events, and the slot's next primary knows of that.
void Subscriber::ask_about_lost_events() {
  std::erase_if(lost_events_, [&](const auto& lost) {
    const auto& [node, slot] = lost;
    if (map_.owner(slot) == kNoShard || map_[map_.owner(slot)].primary == node) return false;
    const auto feed = feeds_.find(map_[map_.owner(slot)].primary);
    if (feed == feeds_.end() || !feed->second->ready()) return false;
    feed->second->request({"GATEWAY", "HANDED", std::to_string(slot)}, {.whether_late = true});
    return true;
  });
}

void Subscriber::abandon_leaving(Feed& feed) {
  for (const Slot slot : std::exchange(feed.owes_events_of, {})) lost_events_.emplace(feed.node(), slot);
  if (!lost_events_.empty()) retry_soon();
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

// It dials each until that answers, or has failed.
void Subscriber::question_suspects(Instant now) {
  if (suspects_.empty()) return;
  const std::vector<Address> live = map_.nodes();
  std::erase_if(suspects_,
                [&](const auto& suspect) { return !std::ranges::binary_search(live, suspect.first); });
  for (const auto& [node, run] : suspects_) {
    due_ = std::min(due_, now + kLongestFeedPause);
    if (!feeds_.contains(node) && dialler_.is_crowded(node)) continue;
    std::unique_ptr<Feed>& feed = feeds_[node];
    if (!feed) feed = std::make_unique<Feed>(*this, node);
    feed->wanted = true;
    feed->ask_for_run();
  }
}

}  // namespace quorate::gateway
