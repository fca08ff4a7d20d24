#include "gateway/listening/plain_feeds.h"

namespace quorate::gateway {

PlainFeeds::~PlainFeeds() {
  for (auto& [node, feed] : feeds_) parts_.dialler.retire(std::move(feed));
}

PlainFeeds::Use PlainFeeds::use_of(ShardIndex shard) const {
  const ShardMap& map = parts_.map;
  return {map[shard].primary, map.slots_of(shard), map[shard].state == Shard::State::kServing};
}

void PlainFeeds::want(const Topic& topic, bool subscribes, const Claim& claim) {
  const ShardMap& map = parts_.map;
  const bool classic = topic.kind != ChannelKind::kShard;
  const ShardIndex first = classic ? map.home() : map.owner(key_slot(topic.name));
  if (first == kNoShard) return parts_.topics.miss_all();
  if (!classic) used_.try_emplace(first, use_of(first));
  if (classic && !home_) home_ = map[first].primary;
  ask(classic ? *home_ : map[first].primary, topic, false, subscribes, claim);
  if (!topic.may_have_events()) return;
  for (const ShardIndex shard : map.active()) {
    const Use& use = used_.try_emplace(shard, use_of(shard)).first->second;
    if (use.serves && use.primary != home_)
      ask(use.primary, topic, topic.kind == ChannelKind::kPattern, subscribes, claim);
  }
}

void PlainFeeds::ask(const Address& node, const Topic& topic, bool only_events, bool subscribes,
                     const Claim& claim) {
  std::unique_ptr<Feed>& feed = feeds_[node];
  if (!feed && subscribes && (feed = Feed::dial(parts_, node, *this))) feed->ask({"GATEWAY", "RUN"});
  if (!feed) return parts_.topics.miss_all();
  const auto check = [this, topic, claim](std::string_view reply) {
    if (reply.starts_with('-'))
      resp::worth_retrying(reply) ? parts_.topics.miss(topic)
                                  : parts_.topics.refuse(topic, error_text(reply));
  };
  if (only_events)
    return feed->ask({"GATEWAY", subscribes ? "ESUBSCRIBE" : "EUNSUBSCRIBE", topic.name}, check);
  if (subscribes) return feed->ask({topic.verb(), topic.name}, check);
  // A Feed takes the answer to SUNSUBSCRIBE for a push.
  if (topic.kind != ChannelKind::kShard)
    return feed->ask({topic.kind == ChannelKind::kPlain ? "UNSUBSCRIBE" : "PUNSUBSCRIBE", topic.name}, check);
  if (feed->ready()) feed->send({"SUNSUBSCRIBE", topic.name});
}

void PlainFeeds::follow_map() {
  const auto has_changed = [&](const auto& used) { return used.second != use_of(used.first); };
  if (std::ranges::any_of(used_, has_changed)) parts_.topics.miss_all();
}

void PlainFeeds::tick(Instant now) {
  if (parts_.dialler.level >= kFifthProtocolLevel) parts_.topics.miss_all();
  for (auto& [node, feed] : feeds_) {
    if (feed) feed->tend(now);
  }
}

// A classic message has one more element than an event.
void PlainFeeds::on_push(Feed& feed, const Feed::Push& push) {
  const auto& [word, first, second, third] = push.words;
  if (word == "pmessage" || word == "emessage")
    return parts_.topics.deliver({ChannelKind::kPattern, std::string(first)}, second, third);
  if (word == "smessage") parts_.topics.deliver({ChannelKind::kShard, std::string(first)}, first, second);
  if (word == "message" && (push.size == 3 || feed.node() == home_))
    parts_.topics.deliver({ChannelKind::kPlain, std::string(first)}, first, second);
}

void PlainFeeds::on_lost(Feed& feed, std::optional<std::string_view> /*denial*/) {
  parts_.topics.miss_all();
  parts_.dialler.retire(std::move(feeds_.at(feed.node())));
}

}  // namespace quorate::gateway
