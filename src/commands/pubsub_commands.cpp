// Publishing and subscribing. docs/dev/design-messages.md says how a classic message travels.
#include "commands/families.h"
#include "commands/keys/digest.h"
#include "commands/parts.h"
#include "messaging/frames.h"
#include "resp/errors.h"

namespace quorate::commands {
namespace {

constexpr std::string_view kOnlyForGateways = "ERR This connection is not a gateway's link";
constexpr std::string_view kTooMany = "ERR too many subscriptions on this connection";

Channels& channels_of(const Call& call) { return call.executor.parts().channels; }

// A gateway's clients see the subscribers of the whole cluster, which only the hub's shard knows (P9). All
// others see those of one node, as in Redis Cluster.
const messaging::Roster* roster_for(const Call& call, ChannelKind kind = kPlainChannel) {
  const bool at_hub =
      kind != kShardChannel && call.executor.parts().tenure && call.db.served().contains(messaging::kHubSlot);
  return at_hub && call.session.gateway_level >= kFifthProtocolLevel
             ? &call.db.store().ledger().log(messaging::kCommonLane).roster()
             : nullptr;
}

// Such a question is a read of the hub's slot.
void refine_for_roster(Executor& /*executor*/, const Session& session, Args /*args*/, Need& need) {
  if (session.gateway_level >= kFifthProtocolLevel) need = {Access::kRead, messaging::kHubSlot};
}

std::int64_t audience_of(const Call& call, std::string_view channel) {
  if (const Expectation* const expected = call.session.expectation.get();
      expected != nullptr && expected->in_force) {
    const auto given = std::ranges::lower_bound(expected->counts, channel, {}, &ChannelCount::channel);
    if (given != expected->counts.end() && given->channel == channel) return given->subscribers;
  }
  const messaging::Roster* const roster = roster_for(call);
  const auto matches = [](std::string_view pattern, std::string_view name) {
    return glob_match(pattern, name);
  };
  return static_cast<std::int64_t>(roster != nullptr ? roster->count(channel, matches)
                                                     : channels_of(call).audience(channel, false));
}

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
  if (bytes > call.executor.options().max_subscription_bytes) return call.fail(kTooMany);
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

ChannelKind kind_of_events(const Call& call) {
  return call.size() > 3 && call.is(3, "channel") ? kEventChannel : kEventPattern;
}

void subscribe_to_events(Call& call) {
  const ChannelKind kind = kind_of_events(call);
  const std::array<std::string_view, 2> plain{verb_of(kind), call[2]};
  if (!may_run(call, plain)) return;
  if (channels_of(call).has_had_events()) call.reply.raw(Channels::kNotifying);
  Call inner = call;
  inner.args = plain;
  kind == kEventChannel ? subscribe<kEventChannel>(inner) : subscribe<kEventPattern>(inner);
}

void unsubscribe_from_events(Call& call) {
  if (!call.session.gateway) return call.fail(kOnlyForGateways);
  channels_of(call).unsubscribe(call.session, kind_of_events(call), call[2], call.reply);
}

void judge_subscription(Call& call) {
  if (!call.is(2, "subscribe") && !call.is(2, "psubscribe") && !call.is(2, "ssubscribe"))
    return call.fail(kSyntaxError);
  if (may_run(call, call.args.subspan(2))) call.reply.ok();
}

void share(Call& call) {
  if (!call.session.gateway) return call.fail(kOnlyForGateways);
  const auto clients = call.integer_between(3, 0, INT32_MAX);
  if (!clients) return;
  *clients == 0 ? channels_of(call).remove(call.session, kShardChannel, call[2])
                : channels_of(call).share(call.session, kShardChannel, call[2], *clients - 1);
  call.reply.ok();
}

// False if the want must not reach the hub. The gateway is told why.
bool admit(Call& call, const messaging::frame::Want& want) {
  const ChannelKind kind = want.pattern ? kHubPattern : kHubChannel;
  if (want.subscribers == 0) return channels_of(call).remove(call.session, kind, want.name), true;
  const Subscriptions* const held = call.session.subscriptions.get();
  if (held != nullptr && held->names[kind].contains(want.name)) return true;
  Executor::Parts& parts = call.executor.parts();
  const std::array plain{verb_of(kind), want.name};
  std::optional<std::string> error = parts.deny(call.session, *parts.table.find(plain), plain);
  if (want.pattern && is_costly_glob(want.name)) error = kCostlyGlob;
  if ((held != nullptr ? held->bytes : 0) + Channels::bytes_for(kind, want.name) >
      call.executor.options().max_subscription_bytes)
    error = kTooMany;
  if (!error) return channels_of(call).add(call.session, kind, want.name), true;
  const messaging::frame::Refused refused{want.name, want.pattern, *error};
  call.reply.raw(push_of_frame(encoded(messaging::Frame{messaging::kCommonLane, refused})).view());
  return false;
}

void listen(Call& call) {
  namespace frame = messaging::frame;
  if (call.session.gateway_level < kFifthProtocolLevel) return call.fail(kOnlyForGateways);
  if (!call.session.authenticated) return call.fail(text_of(resp::Reason::kNoAuth));
  std::optional<messaging::Frame> given = decoded<messaging::Frame>(call[2]);
  if (!given || given->lane != messaging::kCommonLane) return call.fail(kSyntaxError);
  const auto judge = [&](frame::Want& want) {
    want.subscribers = admit(call, want) ? std::min<std::uint64_t>(want.subscribers, INT32_MAX) : 0;
    if (want.subscribers != 0)
      channels_of(call).share(call.session, want.pattern ? kHubPattern : kHubChannel, want.name,
                              want.subscribers - 1);
  };
  if (auto* const want = std::get_if<frame::Want>(&given->body)) {
    judge(*want);
  } else if (auto* const all = std::get_if<frame::Listen>(&given->body)) {
    for (const ChannelKind kind : {kHubChannel, kHubPattern})
      channels_of(call).remove_all(call.session, kind);
    std::ranges::for_each(all->wants, judge);
  } else if (!std::holds_alternative<frame::Ask>(given->body) &&
             !std::holds_alternative<frame::Leave>(given->body)) {
    return call.fail(kSyntaxError);
  }
  call.session.listens = true;
  call.executor.host().pass_to_own_hub(call.session, encoded(*given));
  call.reply.ok();
}

void count_audience(Call& call) {
  if (call.session.gateway_level < kFifthProtocolLevel) return call.fail(kOnlyForGateways);
  const std::array<std::string_view, 3> plain{"publish", call[2], ""};
  // The PUBLISH itself logs a denial.
  if (!call.session.authenticated ||
      !call.executor.permits(call.session, call.executor.parts().resolve(plain)))
    return call.fail("NOPERM This user may not publish to the channel");
  call.reply.integer(audience_of(call, call[2]));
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
  call.reply.integer(kReach == Message::Reach::kCluster
                         ? audience_of(call, call[1])
                         : static_cast<std::int64_t>(parts.channels.audience(call[1], true)));
}

template <ChannelKind kKind>
void list_channels(Call& call) {
  if (call.size() > 3) return call.fail_arity();
  if (call.size() == 3 && is_costly_glob(call[2])) return call.fail(kCostlyGlob);
  std::vector<std::string_view> names;
  if (const messaging::Roster* const roster = roster_for(call, kKind)) {
    for (const auto& [name, listeners] : roster->channels()) names.push_back(name);
  } else {
    names = channels_of(call).names(kKind);
  }
  std::erase_if(names, [&](std::string_view name) { return call.size() == 3 && !glob_match(call[2], name); });
  call.reply.bulks(names);
}

template <ChannelKind kKind>
void count_subscribers(Call& call) {
  const messaging::Roster* const roster = roster_for(call, kKind);
  const auto no_pattern = [](std::string_view /*pattern*/, std::string_view /*name*/) { return false; };
  call.reply.array(2 * (call.size() - 2));
  for (const std::string_view name : call.args.subspan(2)) {
    call.reply.bulk(name);
    call.reply.integer(static_cast<std::int64_t>(
        roster != nullptr ? roster->count(name, no_pattern) : channels_of(call).subscribers_of(kKind, name)));
  }
}

void count_patterns(Call& call) {
  const messaging::Roster* const roster = roster_for(call);
  call.reply.integer(static_cast<std::int64_t>(
      roster != nullptr ? roster->patterns() : channels_of(call).names(kChannelPattern).size()));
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

void follows(Call& call) {
  if (!call.session.gateway) return call.fail(kOnlyForGateways);
  const auto slot = call.integer_between(2, 0, kSlotCount - 1);
  const auto epoch = slot ? call.non_negative(3) : std::nullopt;
  if (epoch) call.reply.integer(call.executor.host().follows(*slot, Epoch(*epoch)) ? 1 : 0);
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
    {"gateway|count", 3, kNoAuth | kNoScript | kNoMulti, Group::kConnection, kNoKeys, count_audience,
     "channel",
     "For gateways: at the hub, counts the subscriptions that a message would reach, with the rights of "
     "PUBLISH.",
     refine_for_roster},
    {"gateway|covered", 4, kNoScript | kNoMulti | kNoAuth, Group::kConnection, kNoKeys, covered,
     "SUBSCRIBE|PSUBSCRIBE name",
     "For gateways: gives the place in each lane up to which this node has sent the name's messages."},
    {"gateway|esubscribe", -3, kNoAuth | kNoScript | kNoMulti | kSubscribes, Group::kConnection, kNoKeys,
     subscribe_to_events, "name [CHANNEL]",
     "For gateways: listens to this node's notifications of a pattern or channel, with the rights of "
     "PSUBSCRIBE or SUBSCRIBE."},
    {"gateway|eunsubscribe", -3, kNoAuth | kNoScript | kNoMulti, Group::kConnection, kNoKeys,
     unsubscribe_from_events, "name [CHANNEL]", "For gateways: ends a GATEWAY ESUBSCRIBE."},
    {"gateway|follows", 4, kNoAuth | kNoScript | kNoMulti, Group::kConnection, kNoKeys, follows, "slot epoch",
     "For gateways: says whether this node has the slot straight from the primary that had it in that "
     "epoch."},
    {"gateway|handed", 3, kNoAuth | kNoScript | kNoMulti, Group::kConnection, kNoKeys, handed, "slot",
     "For gateways: says whether the slot's last primary gave it up without having failed."},
    {"gateway|heard", 5, kNoAuth | kNoScript | kNoMulti, Group::kConnection, kNoKeys, heard, "lanes 0 mark",
     "For gateways: gives 0 if this node has caught up with these lanes' hubs since that mark, and else the "
     "mark to ask about again. 0 is now."},
    {"gateway|listen", 3, kNoAuth | kNoScript | kNoMulti | kSubscribes | kSecret, Group::kConnection, kNoKeys,
     listen, "frame", "For gateways: passes a listener's frame to the hub, whose frames come as pushes."},
    {"gateway|may", -4, kNoAuth | kNoScript | kNoMulti | kSubscribes, Group::kConnection, kNoKeys,
     judge_subscription, "SUBSCRIBE|PSUBSCRIBE|SSUBSCRIBE name [name ...]",
     "For gateways: gives the error that this command would get, or OK."},
    {"gateway|share", 4, kNoAuth | kNoScript | kNoMulti | kAwaitsMessages, Group::kConnection, kNoKeys, share,
     "shardchannel clients",
     "For gateways: says how many clients share this link's subscription. With 0 it ends."},
    {"gateway|patterns", 2, kNoAuth | kNoScript | kNoMulti, Group::kConnection, kNoKeys, digest_patterns, "",
     "For gateways: gives a digest of each pattern in use on this node, with the rights of PUBSUB NUMPAT."},
    {"pubsub|channels", -2, 0, kPubsubGroup, kNoKeys, list_channels<kPlainChannel>, "[pattern]",
     "Lists the channels with subscribers on this node.", refine_for_roster},
    {"pubsub|shardchannels", -2, 0, kPubsubGroup, kNoKeys, list_channels<kShardChannel>, "[pattern]",
     "Lists the shard channels with subscribers on this node."},
    {"pubsub|numsub", -2, 0, kPubsubGroup, kNoKeys, count_subscribers<kPlainChannel>, "[channel ...]",
     "Counts each channel's subscribers on this node.", refine_for_roster},
    {"pubsub|shardnumsub", -2, 0, kPubsubGroup, kNoKeys, count_subscribers<kShardChannel>, "[channel ...]",
     "Counts each shard channel's subscribers on this node."},
    {"pubsub|numpat", 2, 0, kPubsubGroup, kNoKeys, count_patterns, "",
     "Counts the patterns in use on this node.", refine_for_roster},
};

}  // namespace

Family pubsub_commands() { return kPubsubCommands; }

}  // namespace quorate::commands
