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

template <ChannelKind kKind>
void subscribe(Call& call) {
  for (const std::string_view name : call.args.subspan(1)) {
    if (kKind == ChannelKind::kPattern && commands::is_costly_glob(name))
      return call.fail(commands::kCostlyGlob);
  }
  Client& client = call.client;
  // A refused command leaves an empty subscriber, whose links know nothing of a later STALEREADS.
  if (client.subscriber && client.subscriber->empty()) client.subscriber.reset();
  if (!client.subscriber) {
    Subscriber::Owner owner{client.id, [&client] { return client.clients.claim_link(client); },
                            client.clients.lookout(), client.stale_reads};
    client.subscriber = std::make_unique<Subscriber>(call.parts.dialler, call.parts.map, call.parts.directory,
                                                     client.login, client, std::move(owner));
    client.clients.note_subscriber(client);
  }
  resp::Buffer confirmations;
  resp::Writer writer(confirmations, client.protocol);
  std::vector<std::string> added;
  for (const std::string_view name : call.args.subspan(1)) {
    if (client.subscriber->add(kKind, name)) added.emplace_back(name);
    confirm(call, kKind, name, writer);
    client.clients.count(client);
    if (client.doomed) return;
  }
  if (added.empty()) return call.reply.raw(confirmations.view());
  client.subscribing = std::make_unique<Client::Subscribing>(Client::Subscribing{
      client.replies.reserve(), kKind, std::move(added), std::string(confirmations.view())});
}

// A message and its publisher's reply come on different links.
bool await_messages(Call& call, ChannelKind kind, const std::vector<std::string>& names) {
  Client& client = call.client;
  auto& shards = client.subscriber->published_at;
  if (kind != ChannelKind::kShard && !shards) return true;
  if (!call.await_quiet()) return false;
  if (kind != ChannelKind::kShard && !shards->empty())
    return await_hubs(call, std::exchange(*shards, {})), false;
  if (client.subscriber->catch_up(kind, names, client.position)) return true;
  client.subscribing = std::make_unique<Client::Subscribing>(Client::Subscribing{client.replies.reserve()});
  return call.await_quiet();
}

template <ChannelKind kKind>
void unsubscribe(Call& call) {
  std::unique_ptr<Subscriber>& subscriber = call.client.subscriber;
  std::vector<std::string> names(call.args.begin() + 1, call.args.end());
  if (names.empty() && subscriber) names = subscriber->names(kKind);
  if (subscriber && !await_messages(call, kKind, names)) return;
  if (names.empty()) confirm(call, kKind, std::nullopt, call.reply);
  for (const std::string& name : names) {
    if (subscriber) subscriber->remove(kKind, name);
    confirm(call, kKind, name, call.reply);
  }
  if (subscriber && subscriber->empty()) subscriber.reset();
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
