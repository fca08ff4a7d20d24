#include "gateway/listening/hub_feed.h"

#include "base/testing.h"

namespace quorate::gateway {
namespace {

// The listener asks every second, and closes its subscribers after six. So a stalled link is replaced
// between.
constexpr Duration kLongestStallOfHub = 3s;

Topic classic_topic(std::string_view name, bool pattern) {
  return {pattern ? ChannelKind::kPattern : ChannelKind::kPlain, std::string(name)};
}

bool is_classic(const Topic& topic) { return topic.kind != ChannelKind::kShard; }

}  // namespace

HubFeed::HubFeed(const FeedParts& parts, messaging::ListenerId id) : parts_(parts) {
  listener_.set_id(id);
  follow_map(parts.dialler.host.now());
}

Mark HubFeed::want(const Topic& topic, std::size_t clients, const Claim& claim) {
  const messaging::Ticket ticket{.reply = claim ? ++last_ticket_ : 0};
  if (listener_.want(topic.name, topic.kind == ChannelKind::kPattern, clients, ticket))
    claims_[ticket.reply] = claim;
  return parts_.dialler.real_time().time_since_epoch().count();
}

void HubFeed::catch_up(const Claim& claim) {
  if (catching_up_.empty() || catching_up_.back().second != claim)
    catching_up_.emplace_back(++serials_, claim);
}

void HubFeed::follow_map(Instant now) {
  const ShardIndex hub = parts_.map.owner(messaging::kHubSlot);
  if (hub == kNoShard) return;
  messaging::Wires::Hubs hubs;
  hubs[messaging::kCommonLane] = {parts_.map[hub].primary, Epoch(parts_.map[hub].epoch)};
  turn_if(wires_.follow_map({}, hubs), now);
}

void HubFeed::turn_if(messaging::LaneSet changed, Instant now) {
  if (changed != 0) listener_.restart(false, now);
}

void HubFeed::tick(Instant now) {
  if (feed_) feed_->is_silent(now, kLongestStallOfHub) ? feed_->fail("it does not answer") : feed_->tend(now);
  if (!feed_ && wires_.link_closed(link_) != 0 && link_) listener_.restart(true, now);
  const ShardIndex hub = parts_.map.owner(messaging::kHubSlot);
  listener_.set_hub_down(hub != kNoShard && parts_.map[hub].surely_down && parts_.directory.in_touch());
  while (!catching_up_.empty() && listener_.catch_up(catching_up_.front().first)) catching_up_.pop_front();
  listener_.tick(now);
}

messaging::LinkId HubFeed::connect(const Address& node) {
  feed_ = Feed::dial(parts_, node, *this);
  return link_ = link_.next();
}

void HubFeed::send(messaging::LinkId /*link*/, std::string_view frame) {
  if (!feed_) return;
  feed_->ask({"GATEWAY", "LISTEN", frame}, [this](std::string_view reply) {
    if (!reply.starts_with('-')) return;
    if (!resp::worth_retrying(reply)) parts_.topics.refuse_all(error_text(reply), is_classic);
    feed_->fail(error_text(reply));
  });
}

void HubFeed::on_push(Feed& /*feed*/, const Feed::Push& push) {
  const auto frame = push.words[0] == "frame" ? decoded<messaging::Frame>(push.words[1]) : std::nullopt;
  if (!frame) return;
  const Instant now = parts_.dialler.host.now();
  if (const auto* const refused = std::get_if<messaging::frame::Refused>(&frame->body))
    return parts_.topics.refuse(classic_topic(refused->name, refused->pattern), refused->error);
  parts_.stirred |= !catching_up_.empty();
  if (const std::optional<messaging::HubAddress> hint = listener_.take(frame->body, now)) {
    turn_if(wires_.follow_hint(messaging::kCommonLane, *hint), now);
    parts_.directory.refresh();
    parts_.stirred = true;
  }
}

void HubFeed::on_lost(Feed& /*feed*/, std::optional<std::string_view> denial) {
  if (denial) parts_.topics.refuse_all(*denial, is_classic);
  parts_.dialler.retire(std::move(feed_));
  parts_.directory.refresh();
  parts_.stirred = true;
}

// The listener's clock stands still while the gateway is stalled, and a message's age does not.
void HubFeed::deliver(const messaging::Post& post, messaging::Place /*place*/, Instant made_at) {
  const Instant in_real_time = made_at + (parts_.dialler.real_time() - parts_.dialler.host.now());
  const bool in_order = order_.admit(std::hash<std::string_view>()(post.channel), post.turn);
  parts_.topics.for_each_match(post.channel, [&](const Topic& topic) {
    if (!listener_.is_noted(topic.name, topic.kind == ChannelKind::kPattern)) return;
    in_order ? parts_.topics.deliver(topic, post.channel, post.text, in_real_time.time_since_epoch().count())
             : parts_.topics.miss(topic);
  });
}

void HubFeed::miss(std::string_view name, bool pattern) {
  if (!QUORATE_BROKEN("P2_gateway")) parts_.topics.miss(classic_topic(name, pattern));
}

}  // namespace quorate::gateway
