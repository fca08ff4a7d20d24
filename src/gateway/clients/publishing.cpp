// What a command that publishes must wait for.
#include "gateway/clients/audience.h"
#include "gateway/forwarding/errors.h"

namespace quorate::gateway {
namespace {

// The routes by which one channel may have been published at another shard.
std::uint8_t rivals_of(Command::Route route) {
  using enum Command::Route;
  return route == kByKeys   ? kByKeys | kByTag | kByHome
         : route == kByHome ? kByKeys | kByHome
         : route == kByTag  ? kByKeys
                            : 0;
}

// A reply does not show that its messages have arrived, so those of another shard could overtake them.
// Their subscribers would then be closed.
bool await_delivery(Call& call, Command::Route route) {
  auto& published = call.client.order.published;
  std::erase_if(published, [&](const auto& each) {
    return call.now > each.second.at + kLongestDelivery ||
           call.parts.map[each.first].state == Shard::State::kDown;
  });
  std::set<ShardIndex> shards;
  for (const auto& [shard, earlier] : published) {
    if (shard != call.shard() && (earlier.routes & rivals_of(route)) != 0) shards.insert(shard);
  }
  if (shards.empty()) return true;
  if (!call.await_quiet()) return false;
  for (const ShardIndex shard : shards) published.erase(shard);
  await_hubs(call, shards);
  return false;
}

}  // namespace

void await_hubs(Call& call, const std::set<ShardIndex>& shards) {
  std::vector<Command*> requests;
  for (const ShardIndex shard : shards) {
    Command& poll = *requests.emplace_back(&call.aside(shard, {"GATEWAY", "DELIVERED", "0"}));
    poll.polls = true;
    poll.hasty_wait = kLongestQueue;  // To give up can cost subscribers their connections.
  }
  call.send_all(requests, [](std::span<const std::string> /*parts*/, resp::Writer& /*reply*/) {});
  call.run_alone();
  call.put_off = true;
}

// A subscriber may go on to read what the client wrote before it published. Within a slot, the chain keeps
// the order.
bool Call::may_publish(Publishes publishes, Command::Route route) {
  if (publishes == Publishes::kNo) return true;
  if (client.subscriber && route != Command::kNoRoute && shard() != kNoShard) {
    auto& shards = client.subscriber->published_at;
    (shards ? *shards : shards.emplace()).insert(shard());
  }
  const bool follows =
      client.sole_slot == slot && (client.only_publishing || publishes == Publishes::kPerhaps);
  const bool waits = !follows && !await_quiet();
  client.held_back = waits ? std::optional(slot) : std::nullopt;
  if (waits) return false;
  if (publishes == Publishes::kPerhaps || only_if_repeat || !client.is_behind_refusal() ||
      !client.refusals().follows_refused_write(client.position))
    return await_delivery(*this, route);
  const resp::Refusal error =
      client.refusals().follows_doubt(client.position)
          ? resp::Refusal(resp::Reason::kInDoubt,
                          {"An earlier write of this connection is in doubt, so nothing was published"})
          : resp::Reason::kBehindRefusedWrite;
  if (command.has(commands::kRunsOthers))
    client.note_refusal(resp::Reason::kTryAgain, slot, client.refusals().end());
  has_once ? void(unless_repeat = error) : refuse(error);
  return has_once;
}

void spublish(Call& call) {
  if (call.may_publish(Publishes::kYes, Command::Route::kNoRoute)) forward(call);
}

void publish(Call& call) {
  const std::string_view channel = call[1];
  const Command::Route route = has_hash_tag(channel) ? Command::Route::kByTag : Command::Route::kByHome;
  if (route == Command::Route::kByTag) call.slot = key_slot(channel);
  if (!call.may_publish(Publishes::kYes, route)) return;
  Command& message = call.request();
  message.route = route;
  Command* const count = ask_for_audience(call, channel);
  if (count == nullptr) return call.send(message);
  call.send_all(std::array{&message, count}, [](std::span<const std::string> parts, resp::Writer& reply) {
    write_audience(parts[0], parts[1], reply);
  });
}

}  // namespace quorate::gateway
