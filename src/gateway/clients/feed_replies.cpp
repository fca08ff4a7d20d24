// What a subscriber makes of each reply and push on its links.
#include <algorithm>

#include "gateway/clients/feed.h"
#include "resp/errors.h"

namespace quorate::gateway {

void Subscriber::take(Feed& feed, std::string_view reply) {
  std::string_view left = reply;
  std::array<resp::Token, 3> tokens;  // The header, the word and the channel.
  for (resp::Token& token : tokens) resp::read_token(left, token);
  const bool error = tokens[0].type == resp::Type::kError;
  if (reply.starts_with('>') && tokens[1].text == "lost") return user_.on_subscription_broken();
  if (reply.starts_with('>') && tokens[1].text == "notifying") {
    feed.notifying = owner_.lookout.found_events = true;
    return share_lookout();
  }
  if (!error && tokens[1].text.ends_with("message")) {
    const ChannelKind kind = tokens[1].text == "pmessage"   ? ChannelKind::kPattern
                             : tokens[1].text == "smessage" ? ChannelKind::kShard
                             : tokens[1].text == "emessage" ? ChannelKind::kEvents
                                                            : ChannelKind::kPlain;
    const auto entry = entries_.find({kind, std::string(tokens[2].text)});
    if (entry == entries_.end()) return;
    const bool has_left = feed.leaving.contains(entry->first);
    if (has_left || entry->second.feeds.contains(&feed)) {
      const std::string_view elements = reply.substr(reply.find('\n') + 1);
      const bool has_id =
          kind != ChannelKind::kEvents && tokens[0].integer > (kind == ChannelKind::kPattern ? 4 : 3);
      if (!has_id && is_early(entry->second)) return;
      if (kind == ChannelKind::kEvents)
        return user_.on_message(tokens[0].integer, std::string(elements).replace(elements.find('e'), 1, "p"));
      if (!has_id && kind == ChannelKind::kPattern &&
          entries_.contains({ChannelKind::kEvents, entry->first.second}))
        return;
      resp::Token channel = tokens[2];
      if (kind == ChannelKind::kPattern) resp::read_token(left, channel);
      // A former primary's messages must not follow the new one's.
      if (has_left && entry->second.moved_on && kind == ChannelKind::kShard)
        return user_.on_subscription_broken();
      entry->second.moved_on = !has_left;
      // Events and shard channels' messages have no id, and come from the one node where they happen.
      has_id ? take_message(entry->second, feed, channel.text, tokens[0].integer, elements)
             : user_.on_message(tokens[0].integer, elements);
    }
    return;
  }

  // A node that loses a slot ends its shard channels unasked.
  const bool expected = !feed.asked.empty() && !feed.asked.front().subscribes &&
                        feed.asked.front().key == Key(ChannelKind::kShard, tokens[2].text);
  const bool unasked = tokens[1].text == "sunsubscribe" && !expected;
  if (!unasked && feed.asked.empty()) return lose(feed);
  const Feed::Asked asked = unasked ? Feed::Asked{{ChannelKind::kShard, std::string(tokens[2].text)}, true}
                                    : std::move(feed.asked.front());
  if (!unasked) feed.asked.pop_front();
  if (asked.logs_in && error) return lose(feed);
  if (asked.subscribes) feed.set_moving(false);
  if (!asked.subscribes) feed.leaving.erase(asked.key);
  if (asked.whether_late) return tokens[0].integer == 1 ? user_.on_subscription_broken() : void();
  if (asked.after_events_of) {
    const auto owed = feed.owes_events_of.find(*asked.after_events_of);
    if (owed != feed.owes_events_of.end()) feed.owes_events_of.erase(owed);
    return;
  }
  if (asked.for_messages) return take_mark(feed, error ? 0 : tokens[0].integer);
  if (asked.for_run) return void(feed.questioned = false);
  const auto entry = entries_.find(asked.key);
  if (entry == entries_.end() || !entry->second.feeds.contains(&feed)) return;
  if (asked.for_places) {
    take_places(asked.key, entry->second, entry->second.feeds[&feed], error ? "" : tokens[0].text);
    return settle(asked.key, entry->second, feed.heard_at()) ? user_.on_subscribed("") : void();
  }
  if (!asked.subscribes) return;

  // That node closes the link, and a spare can wait for room.
  if (error && tokens[0].text == kFull && !entry->second.feeds[&feed].needed) return;
  // A replica learns of a promotion after its primary, so a spare does not speak for the cluster's role.
  const bool spare_lags =
      error && !entry->second.feeds[&feed].needed && tokens[0].text.starts_with("STANDBY ");
  if (error && !spare_lags && !resp::worth_retrying(reply))
    return entry->second.awaited ? user_.on_subscribed(tokens[0].text) : user_.on_subscription_broken();
  if (error || unasked) {
    drop(entry->second, feed);
    directory_.refresh();
    return retry_soon();
  }
  pause_ = {};
  if (feed.eviction) std::exchange(feed.eviction, {})();
  Placement& placement = entry->second.feeds[&feed];
  // It has left this node and come back before the first answer, so its backlog would come again.
  if (asked.key.first == ChannelKind::kShard && placement.confirmed && !entry->second.awaited)
    return user_.on_subscription_broken();
  // Its node may have restarted and taken over again since the placement was made.
  const ShardIndex owner = map_.owner(key_slot(asked.key.second));
  entry->second.epoch =
      owner != kNoShard && map_[owner].primary == feed.node() ? map_[owner].epoch : placement.epoch;
  // What it brought before this answer may be from an earlier subscription, which has ended since.
  discard_held(placement);
  if (placement.asking) {
    for (Feed::Asked& later : feed.asked) later.for_places &= later.key != asked.key;
  }
  placement.confirmed = true;
  placement.start = {};
  placement.asking = placement.located = false;
  // A subscription to events is held at every node, and a classic message seldom matches it.
  placement.joined = entry->second.awaited && !is_everywhere(asked.key) ? commands::kAllLanes : 0;
  for (auto& [other, each] : entry->second.feeds) each.answers = 0;
  if (asked.key.first == ChannelKind::kEvents && feed.is_mute()) {
    unheard_.erase(feed.node());
    share_lookout();
  } else if (!entry->second.awaited && is_of_events(asked.key.first, asked.key.second)) {
    feed.ask_whether_late(asked.key);
  }
  locate_feeds(asked.key, entry->second);
  if (settle(asked.key, entry->second, feed.heard_at())) user_.on_subscribed("");
}

}  // namespace quorate::gateway
