// Publishing and subscribing.
#include "gateway/clients/clients.h"

namespace quorate::gateway {
namespace {

void confirm(const Call& call, ChannelKind kind, std::optional<std::string_view> name, resp::Writer& reply) {
  const Subscriber* const subscriber = call.client.subscriber.get();
  const auto count = [&](ChannelKind of) {
    return subscriber != nullptr ? static_cast<std::int64_t>(subscriber->count(of)) : 0;
  };
  reply.push(3);
  reply.bulk(call.command.name);
  reply.bulk_or_null(name);
  reply.integer(kind == ChannelKind::kShard ? count(kind)
                                            : count(ChannelKind::kPlain) + count(ChannelKind::kPattern));
}

// Other clients may hold the subscriptions already, so no feed would put this command to a node.
// Returns false if the call is put off or has failed.
bool await_permission(Call& call) {
  if (!call.await_level()) return false;
  if (call.parts.dialler.level < kFifthProtocolLevel) return true;
  Client& client = call.client;
  Subscriber::Permission& permission = client.subscriber->permission;
  if (permission.position != client.position) permission = {client.position, call.now};
  if (const std::string reply = std::exchange(permission.answer, {}); !reply.empty()) {
    if (!reply.starts_with('-')) return true;
    if (!resp::worth_retrying(reply)) return call.reply.raw(reply), false;
    // Libraries subscribe again after a close, and not after an error.
    call.now < permission.asked_at + call.parts.dialler.options.hold_time ? call.pause()
                                                                          : client.on_subscription_broken();
    return false;
  }
  std::vector<std::string_view> words{"GATEWAY", "MAY"};
  words.insert(words.end(), call.args.begin(), call.args.end());
  call.ask_first(std::array{&call.request(words)}, [&client](std::span<const std::string> answers) {
    if (client.subscriber) client.subscriber->permission.answer = answers.front();
  });
  return false;
}

void await_feeds(Call& call, Client::Subscribing subscribing) {
  subscribing.ticket = call.client.replies.reserve();
  call.client.subscribing = std::make_unique<Client::Subscribing>(std::move(subscribing));
  call.run_alone();
}

template <ChannelKind kKind>
void subscribe(Call& call) {
  for (const std::string_view name : call.args.subspan(1)) {
    if (kKind == ChannelKind::kPattern && commands::is_costly_glob(name))
      return call.fail(commands::kCostlyGlob);
  }
  Client& client = call.client;
  if (!client.subscriber)
    client.subscriber =
        std::make_unique<Subscriber>(client.clients.listening(), call.parts.dialler, client, client.id);
  if (!await_permission(call)) return;
  const Claim claim = client.subscriber->begin_joining();
  resp::Buffer confirmations;
  resp::Writer writer(confirmations, client.protocol);
  std::vector<std::string> added;
  for (const std::string_view name : call.args.subspan(1)) {
    if (client.subscriber->add({kKind, std::string(name)}, client.login, client.stale_reads, claim))
      added.emplace_back(name);
    confirm(call, kKind, name, writer);
    client.clients.count(client);
    if (client.doomed) return;
  }
  await_feeds(call, {0, kKind, std::move(added), std::string(confirmations.view())});
}

// A message and its publisher's reply come on different links.
bool await_messages(Call& call, ChannelKind kind, const std::vector<std::string>& names) {
  Subscriber& subscriber = *call.client.subscriber;
  auto& shards = subscriber.published_at;
  if (kind != ChannelKind::kShard && !shards) return true;
  if (!call.await_quiet()) return false;
  if (kind != ChannelKind::kShard && !shards->empty())
    return await_hubs(call, std::exchange(*shards, {})), false;
  if (std::exchange(subscriber.caught_up_for, call.client.position) == call.client.position) return true;
  const Claim claim = subscriber.begin_leaving();
  for (const std::string& name : names) subscriber.catch_up({kind, name}, claim);
  await_feeds(call, {});
  return call.await_quiet();
}

// The reply waits until PUBLISH no longer counts the client.
template <ChannelKind kKind>
void unsubscribe(Call& call) {
  Subscriber* const subscriber = call.client.subscribed() ? call.client.subscriber.get() : nullptr;
  std::vector<std::string> names(call.args.begin() + 1, call.args.end());
  if (names.empty() && subscriber != nullptr) names = subscriber->names(kKind);
  if (names.empty()) return confirm(call, kKind, std::nullopt, call.reply);
  if (subscriber == nullptr) {
    for (const std::string& name : names) confirm(call, kKind, name, call.reply);
    return;
  }
  if (!await_messages(call, kKind, names)) return;
  const Claim claim = subscriber->begin_leaving();
  resp::Buffer confirmations;
  resp::Writer writer(confirmations, call.client.protocol);
  for (const std::string& name : names) {
    subscriber->remove({kKind, name}, claim);
    confirm(call, kKind, name, writer);
  }
  await_feeds(call, {.confirmations = std::string(confirmations.view())});
}

constexpr std::uint8_t kSubscribes = Rule::kBarrier | Rule::kSpansSlots;
constexpr Rule kSubscriptionRules[] = {
    {"subscribe", subscribe<ChannelKind::kPlain>, kSubscribes},
    {"psubscribe", subscribe<ChannelKind::kPattern>, kSubscribes},
    {"ssubscribe", subscribe<ChannelKind::kShard>, kSubscribes},
    {"unsubscribe", unsubscribe<ChannelKind::kPlain>},
    {"punsubscribe", unsubscribe<ChannelKind::kPattern>},
    {"sunsubscribe", unsubscribe<ChannelKind::kShard>, Rule::kSpansSlots},
    {"publish", publish, Rule::kQueueable},
    {"spublish", spublish, Rule::kQueueable},
};

}  // namespace

Rules subscription_rules() { return kSubscriptionRules; }

}  // namespace quorate::gateway
