#include "commands/channels.h"

#include <algorithm>
#include <vector>

#include "commands/arguments.h"
#include "messaging/frames.h"
#include "messaging/post.h"

namespace quorate::commands {
namespace {

constexpr std::string_view kSubscribeWords[] = {"subscribe", "psubscribe", "ssubscribe", "esubscribe",
                                                "esubscribe"};
constexpr std::string_view kUnsubscribeWords[] = {"unsubscribe", "punsubscribe", "sunsubscribe",
                                                  "eunsubscribe", "eunsubscribe"};

void confirm(const Session& session, ChannelKind kind, std::string_view word,
             std::optional<std::string_view> name, resp::Writer& reply) {
  const auto counts = session.subscription_counts();
  reply.push(3);
  reply.bulk(word);
  reply.bulk_or_null(name);
  reply.integer(static_cast<std::int64_t>(kind == kShardChannel ? counts.shard_channels
                                                                : counts.channels + counts.patterns));
}

std::optional<ChannelKind> at_hub(ChannelKind kind) {
  return kind == kPlainChannel     ? kHubChannel
         : kind == kChannelPattern ? std::optional(kHubPattern)
                                   : std::nullopt;
}

std::vector<std::string> names_of(const Session& session, ChannelKind kind) {
  if (!session.subscriptions) return {};
  const StringSet& names = session.subscriptions->names[kind];
  return {names.begin(), names.end()};
}

}  // namespace

resp::Buffer push_of_frame(std::string_view frame) {
  resp::Buffer push;
  resp::Writer writer(push, resp::Protocol::kResp3);
  writer.push(2);
  writer.bulk("frame");
  writer.bulk(frame);
  return push;
}

// A classic name is also kept twice by the listener and four times by the hub, which this node may be, and
// travels between the two.
std::size_t Channels::bytes_for(ChannelKind kind, std::string_view name) {
  const bool classic = kind != kShardChannel && kind != kEventPattern && kind != kEventChannel;
  return 2 * name.size() + 256 + (classic ? 7 * name.size() + 704 : 0);
}

void Channels::add(Session& session, ChannelKind kind, std::string_view name) {
  if (!session.subscriptions)
    session.subscriptions = std::make_unique<Subscriptions>(Subscriptions{.since = host_.clock()});
  Subscribers& subscribers = subscribers_[kind][name];
  if (!subscribers.insert(&session).second) return;
  announce(kind, name, subscribers.size());
  session.subscriptions->names[kind].emplace(name);
  session.subscriptions->bytes += bytes_for(kind, name);
}

void Channels::subscribe(Session& session, ChannelKind kind, std::string_view name, resp::Writer& reply) {
  add(session, kind, name);
  confirm(session, kind, kSubscribeWords[kind], name, reply);
}

void Channels::share(Session& session, ChannelKind kind, std::string_view name, std::size_t others) {
  Subscriptions* const held = session.subscriptions.get();
  if (held == nullptr || (others == 0 && !held->others) || !held->names[kind].contains(name)) return;
  if (!held->others) held->others = std::make_unique<Others>();
  StringMap<std::size_t>& own = (*held->others)[kind];
  if ((others_[kind][name] += others - std::exchange(own[name], others)) == 0) others_[kind].erase(name);
  if (others == 0) own.erase(name);
}

void Channels::announce(ChannelKind kind, std::string_view name, std::size_t subscribers) {
  if (kind == kPlainChannel || kind == kChannelPattern)
    host_.interest(name, kind == kChannelPattern, subscribers);
}

void Channels::remove(Session& session, ChannelKind kind, std::string_view name) {
  const auto found = subscribers_[kind].find(name);
  if (found == subscribers_[kind].end() || found->second.erase(&session) == 0) return;
  share(session, kind, name, 0);
  announce(kind, name, found->second.size());
  if (found->second.empty()) subscribers_[kind].erase(found);
  session.subscriptions->names[kind].erase(name);
  session.subscriptions->bytes -= bytes_for(kind, name);
  if (session.subscriptions->bytes == 0) session.subscriptions.reset();
}

void Channels::unsubscribe(Session& session, ChannelKind kind, std::string_view name, resp::Writer& reply) {
  remove(session, kind, name);
  confirm(session, kind, kUnsubscribeWords[kind], name, reply);
}

void Channels::unsubscribe_all(Session& session, ChannelKind kind, resp::Writer& reply) {
  const std::vector<std::string> names = names_of(session, kind);
  for (const std::string& name : names) unsubscribe(session, kind, name, reply);
  if (names.empty()) confirm(session, kind, kUnsubscribeWords[kind], std::nullopt, reply);
}

void Channels::remove_all(Session& session, ChannelKind kind) {
  for (const std::string& name : names_of(session, kind)) remove(session, kind, name);
}

void Channels::forget(Session& session) {
  for (std::uint8_t kind = 0; kind < kSubscriptionKinds; ++kind)
    remove_all(session, static_cast<ChannelKind>(kind));
  if (std::exchange(session.listens, false)) host_.pass_to_own_hub(session, "");
}

void Channels::end_shard_channels_outside(const SlotSet& slots) {
  std::vector<std::pair<std::string, Session*>> ended;
  for (const auto& [name, subscribers] : subscribers_[kShardChannel]) {
    if (slots.contains(key_slot(name))) continue;
    for (Session* session : subscribers) ended.emplace_back(name, session);
  }
  for (const auto& [name, session] : ended) {
    resp::Buffer message;
    resp::Writer writer(message, session->protocol);
    unsubscribe(*session, kShardChannel, name, writer);
    outlet_.push(*session, message.view());
  }
}

void Channels::send(const Subscribers& subscribers, std::initializer_list<std::string_view> message,
                    MessageId id, Instant published_at) {
  resp::Buffer encoded;
  resp::Writer(encoded).bulks(message);
  resp::Buffer with_id;
  for (Session* session : subscribers) {
    // A gateway's client may have subscribed long before its link did.
    if (published_at < session->subscriptions->since && !(session->gateway && id.has_place())) continue;
    if (id.origin != 0) host_.guard_message(*session);
    if (session->gateway && id.origin != 0) {
      if (resp::Writer writer(with_id, resp::Protocol::kResp3); with_id.empty()) {
        const Trailer trailer{id, messaging::age_of(published_at, host_.clock())};
        writer.push(message.size() + 1);
        for (const std::string_view part : message) writer.bulk(part);
        writer.bulk({reinterpret_cast<const char*>(&trailer), sizeof trailer});
      }
      outlet_.push(*session, with_id.view());
      continue;
    }
    encoded.data()[0] = session->protocol == resp::Protocol::kResp3 ? '>' : '*';  // The only difference.
    outlet_.push(*session, encoded.view());
  }
}

void Channels::publish(std::string_view channel, std::string_view message, MessageId id,
                       Instant published_at) {
  const auto hears = [&](std::string_view name, bool pattern) {
    return !id.has_place() || host_.hears(name, pattern, channel);
  };
  const auto found = subscribers_[kPlainChannel].find(channel);
  if (found != subscribers_[kPlainChannel].end() && hears(channel, false))
    send(found->second, {"message", channel, message}, id, published_at);
  for (const auto& [pattern, subscribers] : subscribers_[kChannelPattern]) {
    if (glob_match(pattern, channel) && hears(pattern, true))
      send(subscribers, {"pmessage", pattern, channel, message}, id, published_at);
  }
  if (id.origin != 0) return;
  if (const auto named = subscribers_[kEventChannel].find(channel);
      named != subscribers_[kEventChannel].end())
    send(named->second, {"message", channel, message});
  for (const auto& [pattern, subscribers] : subscribers_[kEventPattern]) {
    if (glob_match(pattern, channel)) send(subscribers, {"emessage", pattern, channel, message});
  }
}

void Channels::disconnect(const Subscribers& subscribers, bool for_good) {
  for (Session* session : subscribers) {
    if (for_good && session->hears_turns) outlet_.push(*session, ">1\r\n$4\r\nlost\r\n");
    host_.disconnect(*session);
  }
}

void Channels::note_events() {
  if (std::exchange(has_had_events_, true)) return;
  std::vector<Session*> links;
  for (const auto& [pattern, subscribers] : subscribers_[kEventPattern])
    links.insert(links.end(), subscribers.begin(), subscribers.end());
  for (Session* link : links) outlet_.push(*link, kNotifying);
}

void Channels::disconnect_all() {
  for (const StringMap<Subscribers>& named : subscribers_) {
    for (const auto& [name, subscribers] : named) disconnect(subscribers, true);
  }
}

void Channels::disconnect_audience(ChannelKind kind, std::string_view name, bool for_good) {
  const StringMap<Subscribers>& named = subscribers_[kind];
  if (const auto found = named.find(name); found != named.end()) disconnect(found->second, for_good);
  for (const auto& [pattern, subscribers] : subscribers_[kChannelPattern]) {
    if (kind == kPlainChannel && glob_match(pattern, name)) disconnect(subscribers, for_good);
  }
  for (const auto& [pattern, subscribers] : subscribers_[kEventPattern]) {
    if (kind == kPlainChannel && for_good && glob_match(pattern, name)) disconnect(subscribers, true);
  }
  if (kind == kPlainChannel && for_good) disconnect_audience(kEventChannel, name, true);
}

void Channels::publish_to_shard(std::string_view channel, std::string_view message) {
  const auto found = subscribers_[kShardChannel].find(channel);
  if (found != subscribers_[kShardChannel].end()) send(found->second, {"smessage", channel, message});
}

bool Channels::wants_event(std::string_view channel) const {
  const auto matches = [&](const auto& each) { return glob_match(each.first, channel); };
  return subscribers_[kPlainChannel].contains(channel) || subscribers_[kEventChannel].contains(channel) ||
         std::ranges::any_of(subscribers_[kChannelPattern], matches) ||
         std::ranges::any_of(subscribers_[kEventPattern], matches);
}

std::size_t Channels::subscribers_of(ChannelKind kind, std::string_view name) const {
  std::size_t count = at_hub(kind) ? subscribers_of(*at_hub(kind), name) : 0;
  if (const auto found = subscribers_[kind].find(name); found != subscribers_[kind].end())
    count += found->second.size();
  if (const auto found = others_[kind].find(name); found != others_[kind].end()) count += found->second;
  return count;
}

std::vector<std::string_view> Channels::names(ChannelKind kind) const {
  std::vector<std::string_view> all = at_hub(kind) ? names(*at_hub(kind)) : std::vector<std::string_view>();
  for (const auto& [name, subscribers] : subscribers_[kind]) {
    if (!at_hub(kind) || !subscribers_[*at_hub(kind)].contains(name)) all.push_back(name);
  }
  return all;
}

std::size_t Channels::audience(std::string_view channel, bool shard) const {
  std::size_t count = subscribers_of(shard ? kShardChannel : kPlainChannel, channel);
  if (shard) return count;
  for (const std::string_view pattern : names(kChannelPattern)) {
    if (glob_match(pattern, channel)) count += subscribers_of(kChannelPattern, pattern);
  }
  return count;
}

}  // namespace quorate::commands
