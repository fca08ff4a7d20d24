// Publishing and subscribing. docs/dev/design-messages.md says how a classic message travels.
#include "commands/families.h"
#include "commands/keys/digest.h"
#include "commands/parts.h"
#include "resp/errors.h"

namespace quorate::commands {
namespace {

constexpr std::string_view kOnlyForGateways = "ERR This connection is not a gateway's link";

Channels& channels_of(const Call& call) { return call.executor.parts().channels; }

// The subscription goes on from one at the slot's former primary.
void resume(Call& call, Epoch from) {
  Executor::Parts& parts = call.executor.parts();
  const ShardBacklog::Texts* const missed = parts.shard_backlog.find(call[1]);
  if (missed == nullptr || !parts.host.follows(key_slot(call[1]), from))
    return call.fail("ERR The subscription may have missed messages");
  parts.channels.subscribe(call.session, kShardChannel, call[1], call.reply);
  for (const std::string& text : *missed) {
    call.reply.push(3);
    for (const std::string_view part : {std::string_view("smessage"), call[1], std::string_view(text)})
      call.reply.bulk(part);
  }
}

template <ChannelKind kKind>
void subscribe(Call& call) {
  const Subscriptions* const held = call.session.subscriptions.get();
  std::size_t bytes = held != nullptr ? held->bytes : 0;
  for (const std::string_view name : call.args.subspan(1)) {
    if (kKind == kChannelPattern && is_costly_glob(name)) return call.fail(kCostlyGlob);
    if (held == nullptr || !held->names[kKind].contains(name)) bytes += Channels::bytes_for(kKind, name);
  }
  if (bytes > call.executor.options().max_subscription_bytes) {
    return call.fail("ERR too many subscriptions on this connection");
  }
  if (kKind == kShardChannel && call.session.resumes_from && call.size() == 2)
    return resume(call, std::exchange(call.session.resumes_from, {}));
  for (const std::string_view name : call.args.subspan(1)) {
    channels_of(call).subscribe(call.session, kKind, name, call.reply);
  }
  if (call.executor.parts().notifier.reports_expiry()) call.db.set_prompt_expiry(true);
}

template <ChannelKind kKind>
void unsubscribe(Call& call) {
  if (call.size() == 1) return channels_of(call).unsubscribe_all(call.session, kKind, call.reply);
  for (const std::string_view name : call.args.subspan(1)) {
    channels_of(call).unsubscribe(call.session, kKind, name, call.reply);
  }
}

// A gateway's call needs the right to the plain command that it stands for, and otherwise fails here.
bool may_run(Call& call, Args plain) {
  if (!call.session.gateway) return call.fail(kOnlyForGateways), false;
  if (!call.session.authenticated) return call.fail(text_of(resp::Reason::kNoAuth)), false;
  Executor::Parts& parts = call.executor.parts();
  const auto denial = parts.deny(call.session, *parts.table.find(plain), plain);
  if (denial) call.fail(*denial);
  return !denial;
}

void subscribe_to_events(Call& call) {
  const std::array<std::string_view, 2> plain{"psubscribe", call[2]};
  if (!may_run(call, plain)) return;
  if (channels_of(call).has_had_events()) call.reply.raw(Channels::kNotifying);
  Call inner = call;
  inner.args = plain;
  subscribe<kEventPattern>(inner);
}

void unsubscribe_from_events(Call& call) {
  if (!call.session.gateway) return call.fail(kOnlyForGateways);
  channels_of(call).unsubscribe(call.session, kEventPattern, call[2], call.reply);
}

template <Message::Reach kReach>
void publish(Call& call) {
  Executor::Parts& parts = call.executor.parts();
  if (!call.session.may_publish) {
    parts.stop(resp::Reason::kBehindRefusedWrite);
    return call.fail(parts.stop_error.text);
  }
  if (parts.current.published_bytes > kMaxPublishedBytes) {
    parts.stop(
        resp::plain_error("One transaction or script may publish 64 MiB at most, so nothing was changed"));
    return call.fail(parts.stop_error.text);
  }
  const Publishing publishing = parts.current.in_script || call.session.in_multi ? Publishing::kInside
                                : call.session.gateway                           ? Publishing::kForGateway
                                                                                 : Publishing::kDirect;
  if (publishing == Publishing::kInside)
    call.require_room(parts.current.published_bytes + size_of(call.args));
  // A gateway takes this for the command's own reply, so its client's other messages do not wait behind
  // retries.
  if (kReach == Message::Reach::kCluster && parts.host.is_backed_up(call[1], publishing))
    return call.fail(text_of(resp::Reason::kHubBackedUp));
  parts.publish(kReach, call[1], call[2]);
  parts.current.wrote = true;  // So that the client is told if the message is dropped.
  call.reply.integer(
      static_cast<std::int64_t>(parts.channels.audience(call[1], kReach == Message::Reach::kShard)));
}

template <ChannelKind kKind>
void list_channels(Call& call) {
  if (call.size() > 3) return call.fail_arity();
  if (call.size() == 3 && is_costly_glob(call[2])) return call.fail(kCostlyGlob);
  std::vector<std::string_view> names;
  for (const auto& [name, subscribers] : channels_of(call).all(kKind)) {
    if (call.size() == 2 || glob_match(call[2], name)) names.push_back(name);
  }
  call.reply.bulks(names);
}

template <ChannelKind kKind>
void count_subscribers(Call& call) {
  const auto& all = channels_of(call).all(kKind);
  call.reply.array(2 * (call.size() - 2));
  for (const std::string_view name : call.args.subspan(2)) {
    const auto found = all.find(name);
    call.reply.bulk(name);
    call.reply.integer(found == all.end() ? 0 : static_cast<std::int64_t>(found->second.size()));
  }
}

void count_patterns(Call& call) {
  call.reply.integer(static_cast<std::int64_t>(channels_of(call).all(kChannelPattern).size()));
}

// A user who may count the patterns has no right to read them.
void digest_patterns(Call& call) {
  if (!may_run(call, std::array<std::string_view, 2>{"pubsub", "numpat"})) return;
  const auto& all = channels_of(call).all(kChannelPattern);
  call.reply.array(all.size());
  for (const auto& [pattern, subscribers] : all) call.reply.bulk(sha1_hex(pattern));
}

void handed(Call& call) {
  if (!call.session.gateway) return call.fail(kOnlyForGateways);
  if (const auto slot = call.integer_between(2, 0, kSlotCount - 1))
    call.reply.integer(call.executor.host().was_handed_over(*slot) ? 1 : 0);
}

void heard(Call& call) {
  if (!call.session.gateway) return call.fail(kOnlyForGateways);
  const auto lanes = call.integer_between(2, 0, kAllLanes);
  const auto mark = lanes ? call.non_negative(4) : std::nullopt;
  if (mark) call.reply.integer(static_cast<std::int64_t>(call.executor.host().unheard(*lanes, *mark)));
}

void covered(Call& call) {
  if (!call.session.gateway) return call.fail(kOnlyForGateways);
  const Places places = call.executor.host().covered(call[3], call.is(2, "psubscribe"));
  call.reply.bulk({reinterpret_cast<const char*>(places.data()), sizeof places});
}

constexpr Flags kListening = kNoScript | kSubscribed;
constexpr Group kPubsubGroup = Group::kPubSub;
constexpr Command kPubsubCommands[] = {
    {"subscribe", -2, kListening | kSubscribes, kPubsubGroup, kNoKeys, subscribe<kPlainChannel>,
     "channel [channel ...]", "Listens to channels, on any node."},
    {"psubscribe", -2, kListening | kSubscribes | kTakesPatterns, kPubsubGroup, kNoKeys,
     subscribe<kChannelPattern>, "pattern [pattern ...]", "Listens to the channels that match patterns."},
    {"ssubscribe", -2, kListening | kChannels | kRouted | kSubscribes, kPubsubGroup, kAllKeys,
     subscribe<kShardChannel>, "channel [channel ...]",
     "Listens to shard channels, on the primary of their slot."},
    {"unsubscribe", -1, kListening | kUnsubscribes, kPubsubGroup, kNoKeys, unsubscribe<kPlainChannel>,
     "[channel ...]", "Stops listening to channels."},
    {"punsubscribe", -1, kListening | kUnsubscribes | kTakesPatterns, kPubsubGroup, kNoKeys,
     unsubscribe<kChannelPattern>, "[pattern ...]", "Stops listening to patterns."},
    {"sunsubscribe", -1, kListening | kChannels | kUnsubscribes | kAwaitsMessages, kPubsubGroup, kAllKeys,
     unsubscribe<kShardChannel>, "[channel ...]", "Stops listening to shard channels."},
    {"publish", 3, kFast | kPublishes, kPubsubGroup, kNoKeys, publish<Message::Reach::kCluster>,
     "channel message",
     "Sends a message to a channel's subscribers on every node, and counts those on this one."},
    {"spublish", 3, kFast | kChannels | kRouted | kPublishes, kPubsubGroup, kOneKey,
     publish<Message::Reach::kShard>, "channel message", "Sends a message to a shard channel's subscribers."},
    {"gateway|covered", 4, kNoScript | kNoMulti | kNoAuth, Group::kConnection, kNoKeys, covered,
     "SUBSCRIBE|PSUBSCRIBE name",
     "For gateways: gives the place in each lane up to which this node has sent the name's messages."},
    {"gateway|esubscribe", 3, kNoAuth | kNoScript | kNoMulti | kSubscribes, Group::kConnection, kNoKeys,
     subscribe_to_events, "pattern",
     "For gateways: listens to this node's notifications that match a pattern, with the rights of "
     "PSUBSCRIBE."},
    {"gateway|eunsubscribe", 3, kNoAuth | kNoScript | kNoMulti, Group::kConnection, kNoKeys,
     unsubscribe_from_events, "pattern", "For gateways: ends a GATEWAY ESUBSCRIBE."},
    {"gateway|handed", 3, kNoAuth | kNoScript | kNoMulti, Group::kConnection, kNoKeys, handed, "slot",
     "For gateways: says whether the slot's last primary gave it up without having failed."},
    {"gateway|heard", 5, kNoAuth | kNoScript | kNoMulti, Group::kConnection, kNoKeys, heard, "lanes 0 mark",
     "For gateways: gives 0 if this node has caught up with these lanes' hubs since that mark, and else the "
     "mark to ask about again. 0 is now."},
    {"gateway|patterns", 2, kNoAuth | kNoScript | kNoMulti, Group::kConnection, kNoKeys, digest_patterns, "",
     "For gateways: gives a digest of each pattern in use on this node, with the rights of PUBSUB NUMPAT."},
    {"pubsub|channels", -2, 0, kPubsubGroup, kNoKeys, list_channels<kPlainChannel>, "[pattern]",
     "Lists the channels with subscribers on this node."},
    {"pubsub|shardchannels", -2, 0, kPubsubGroup, kNoKeys, list_channels<kShardChannel>, "[pattern]",
     "Lists the shard channels with subscribers on this node."},
    {"pubsub|numsub", -2, 0, kPubsubGroup, kNoKeys, count_subscribers<kPlainChannel>, "[channel ...]",
     "Counts each channel's subscribers on this node."},
    {"pubsub|shardnumsub", -2, 0, kPubsubGroup, kNoKeys, count_subscribers<kShardChannel>, "[channel ...]",
     "Counts each shard channel's subscribers on this node."},
    {"pubsub|numpat", 2, 0, kPubsubGroup, kNoKeys, count_patterns, "",
     "Counts the patterns in use on this node."},
};

}  // namespace

Family pubsub_commands() { return kPubsubCommands; }

}  // namespace quorate::commands
