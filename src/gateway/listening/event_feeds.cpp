#include "gateway/listening/event_feeds.h"

namespace quorate::gateway {
namespace {

// A client's confirmation waits this long for the nodes that lead no shard, in case one is about to.
constexpr Duration kWaitForSpares = 50ms;

std::string_view word_for_kind(const Topic& topic) {
  return topic.kind == ChannelKind::kPlain ? "CHANNEL" : "PATTERN";
}

}  // namespace

EventFeeds::~EventFeeds() {
  for (auto& [address, node] : nodes_) parts_.dialler.retire(std::move(node.feed));
}

void EventFeeds::want(const Topic& topic, std::size_t clients, const Claim& claim) {
  if (clients == 0) {
    held_.erase(topic);
    waiting_.erase(topic);
    for (auto& [address, node] : nodes_) {
      if (node.feed) node.feed->ask({"GATEWAY", "EUNSUBSCRIBE", topic.name, word_for_kind(topic)});
    }
    return;
  }
  const auto [held, fresh] = held_.try_emplace(topic, Held{serials_ + 1, false, parts_.dialler.host.now()});
  if (!held->second.established && claim) held->second.claims.push_back(claim);
  if (!fresh) return;
  ++serials_;
  waiting_.insert(topic);
  for (auto& [address, node] : nodes_) {
    if (node.feed) subscribe(node, topic, serials_);
  }
}

void EventFeeds::follow_map(Instant now) {
  const ShardMap& map = parts_.map;
  holdings_.resize(map.size());
  std::vector<Holding> gained;
  for (ShardIndex shard = 0; shard < map.size(); ++shard) {
    const Holding latest{map[shard].primary, map[shard].epoch, map.slots_of(shard)};
    const Holding was = std::exchange(holdings_[shard], latest);
    const SlotSet kept = was.primary == latest.primary ? was.slots & latest.slots : SlotSet();
    if (was.slots != kept)
      await_last_events(departed_.emplace_back(Holding{was.primary, was.epoch, was.slots - kept}));
    if (latest.slots != kept) gained.push_back({latest.primary, latest.epoch, latest.slots - kept});
  }
  for (auto& [address, node] : nodes_) node.listed = node.serves = false, node.slots = {};
  for (const Address& address : map.nodes()) nodes_[address].listed = true;
  for (const ShardIndex shard : map.active()) {
    Node& node = nodes_[map[shard].primary];
    node.listed = true;
    node.serves |= map[shard].state == Shard::State::kServing;
    node.slots = node.slots | map.slots_of(shard);
  }
  for (const Holding& each : gained) {
    dial(each.primary, nodes_.at(each.primary), now);
    check_succession(each);
  }
}

// The answer comes behind them.
void EventFeeds::await_last_events(const Holding& left) {
  Node& node = nodes_.at(left.primary);
  if (node.deaf_since != kNever) miss(left.primary, left.slots);
  if (node.confirmed == 0) return;
  node.owed = node.owed | left.slots;
  ++node.questions;
  node.feed->ask({"GATEWAY", "RUN"}, [&node](auto /*reply*/) {
    if (--node.questions == 0) node.owed = {};
  });
}

// The slots may have had a primary in between, of which this gateway never heard.
void EventFeeds::check_succession(const Holding& gained) {
  Feed* const feed = nodes_.at(gained.primary).feed.get();
  for (Holding& left : departed_) {
    const SlotSet slots = left.slots & gained.slots;
    if (slots.empty()) continue;
    left.slots = left.slots - slots;
    if (feed == nullptr) {
      miss(gained.primary, slots);
      continue;
    }
    feed->ask(
        {"GATEWAY", "FOLLOWS", std::to_string(slots.ranges().front().first), std::to_string(left.epoch)},
        [this, slots](std::string_view reply) { reply == ":1\r\n" ? void() : miss(Address(), slots); });
  }
  std::erase_if(departed_, [](const Holding& left) { return left.slots.empty(); });
}

void EventFeeds::tick(Instant now) {
  for (auto next = nodes_.begin(); next != nodes_.end();) {
    auto& [address, node] = *next;
    if (node.feed && !node.owed.empty() && node.feed->is_silent(now, kFeedPatience))
      node.feed->fail("it does not answer");
    if (node.feed) node.feed->tend(now);
    if (!node.listed && node.owed.empty()) {
      parts_.dialler.retire(std::move(node.feed));
      next = nodes_.erase(next);
      continue;
    }
    dial(address, node, now);
    // A primary that the gateway cannot reach may go on publishing for others.
    node.deaf_since = node.serves && node.confirmed == 0 ? std::min(node.deaf_since, now) : kNever;
    if (now - Link::kLongestSilence >= node.deaf_since) miss(address, node.slots);
    ++next;
  }
  std::erase_if(ahead_, [&](const auto& each) {
    return !nodes_.contains(each.second) || is_sole_source(each.second, each.first);
  });
  settle(now);
}

void EventFeeds::dial(const Address& address, Node& node, Instant now) {
  if (node.feed || !node.backoff.allows(now)) return;
  if (!(node.feed = Feed::dial(parts_, address, *this, !node.slots.empty()))) return;
  node.feed->ask({"GATEWAY", "RUN"});
  std::map<Serial, const Topic*> in_order;
  for (const auto& [topic, held] : held_) in_order[held.serial] = &topic;
  for (const auto& [serial, topic] : in_order) subscribe(node, *topic, serial);
}

void EventFeeds::subscribe(Node& node, const Topic& topic, Serial serial) {
  node.feed->ask(
      {"GATEWAY", "ESUBSCRIBE", topic.name, word_for_kind(topic)},
      [this, &node, topic, serial](std::string_view reply) { take_answer(node, topic, serial, reply); });
}

void EventFeeds::take_answer(Node& node, const Topic& topic, Serial serial, std::string_view reply) {
  // A replica learns of a promotion after its primary, so only a primary's refusal is final.
  if (reply.starts_with('-') && (node.slots.empty() || resp::worth_retrying(reply)))
    return node.feed->fail(error_text(reply));
  if (reply.starts_with('-')) parts_.topics.refuse(topic, error_text(reply));
  node.confirmed = serial;
  node.backoff = {};
  parts_.stirred |= !waiting_.empty();
  if (!node.notifying) unheard_.erase(node.feed->node());
  const auto held = held_.find(topic);
  if (held == held_.end() || held->second.serial != serial || !held->second.established || !node.notifying)
    return;
  // It may have had events for the topic already.
  const std::optional<Slot> slot = topic.slot();
  node.feed->ask({"GATEWAY", "SERVED", slot ? std::to_string(*slot) : "-1"},
                 [this, topic, serial](std::string_view served) {
                   const auto same = held_.find(topic);
                   if (served != ":0\r\n" && same != held_.end() && same->second.serial == serial)
                     miss(topic, same->second);
                 });
}

// A shard that does not serve has no events, but some primary must have taken the topic.
bool EventFeeds::is_heard(const Topic& topic, Serial serial) const {
  const std::optional<Slot> slot = topic.slot();
  bool any = false;
  for (const auto& [address, node] : nodes_) {
    if (slot ? !node.slots.contains(*slot) : node.slots.empty()) continue;
    const bool is_spared = !topic.names_events() && unheard_.contains(address);
    if (node.confirmed < serial && node.serves && !is_spared) return false;
    any |= node.confirmed >= serial || is_spared;
  }
  return any;
}

bool EventFeeds::is_sole_source(const Address& node, Slot slot) const {
  return nodes_.at(node).slots.contains(slot) &&
         std::ranges::none_of(nodes_, [&](const auto& each) { return each.second.owed.contains(slot); });
}

// A former primary's events must not follow its successor's, which may come before the map names it.
bool EventFeeds::is_in_order(const Address& node, Slot slot) {
  if (const auto ahead = ahead_.find(slot); ahead != ahead_.end())
    return ahead->second == node || (ahead_.erase(ahead), false);
  if (!nodes_.at(node).owed.contains(slot) && !is_sole_source(node, slot)) ahead_.emplace(slot, node);
  return true;
}

void EventFeeds::settle(Instant now) {
  if (waiting_.empty()) return;
  Serial everywhere = serials_;
  for (const auto& [address, node] : nodes_) everywhere = std::min(everywhere, node.confirmed);
  std::erase_if(waiting_, [&](const Topic& topic) {
    Held& held = held_.at(topic);
    held.established =
        (held.serial <= everywhere || now >= held.since + kWaitForSpares) && is_heard(topic, held.serial);
    if (held.established) held.claims.clear();
    return held.established;
  });
}

void EventFeeds::miss(const Address& node, const SlotSet& slots) {
  if (slots.empty()) return;
  if (!notifying_) unheard_.insert(node);
  for (auto& [topic, held] : held_) {
    const std::optional<Slot> slot = topic.slot();
    if ((!slot || slots.contains(*slot)) && (notifying_ || topic.names_events())) miss(topic, held);
  }
}

// Whoever comes next waits until the topic is heard again.
void EventFeeds::miss(const Topic& topic, Held& held) {
  if (!std::exchange(held.established, false)) return;
  parts_.topics.miss(topic);
  waiting_.insert(topic);
}

void EventFeeds::on_push(Feed& feed, const Feed::Push& push) {
  const auto& [word, first, second, third] = push.words;
  if (word == "notifying") {
    nodes_.at(feed.node()).notifying = notifying_ = true;
    if (std::exchange(unheard_, {}).empty()) return;
    for (auto& [topic, held] : held_) topic.names_events() ? void() : miss(topic, held);
    return;
  }
  const bool pattern = word == "emessage";
  const auto held = held_.find({pattern ? ChannelKind::kPattern : ChannelKind::kPlain, std::string(first)});
  if (held == held_.end() || !held->second.established) return;
  const std::string_view channel = pattern ? second : first, text = pattern ? third : second;
  constexpr std::string_view kOfKey = "__keyspace@0__:";
  const Slot slot = key_slot(channel.starts_with(kOfKey) ? channel.substr(kOfKey.size()) : text);
  if (!is_in_order(feed.node(), slot)) return miss(feed.node(), SlotSet(slot, slot));
  parts_.topics.deliver(held->first, channel, text);
}

// A primary may have acknowledged changes whose events it had not sent.
void EventFeeds::on_lost(Feed& feed, std::optional<std::string_view> denial) {
  Node& node = nodes_.at(feed.node());
  if (denial && !node.slots.empty()) parts_.topics.refuse_all(*denial, &Topic::may_have_events);
  if (node.confirmed != 0) miss(feed.node(), node.slots | node.owed);
  node.confirmed = node.questions = 0;
  node.owed = {};
  node.notifying = false;
  node.backoff.fail(parts_.dialler.host.now(), kLongestFeedPause);
  parts_.dialler.retire(std::move(node.feed));
}

}  // namespace quorate::gateway
