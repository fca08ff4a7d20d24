// What a command that publishes must wait for.
#include "gateway/clients/counts.h"
#include "gateway/forwarding/errors.h"

namespace quorate::gateway {
namespace {

// The routes by which one channel may have been published at another shard.
std::uint8_t rivals_of(Command::Route route) {
  using enum Command::Route;
  return route == kByKeys ? kByKeys | kByHub : route == kByHub ? kByKeys : 0;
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
  if (!await_level()) return false;
  if (client.subscriber && route != Command::kNoRoute && shard() != kNoShard) {
    auto& shards = client.subscriber->published_at;
    (shards ? *shards : shards.emplace()).insert(shard());
  }
  const bool follows =
      client.sole_slot == slot && (client.only_publishing || publishes == Publishes::kPerhaps);
  const bool waits = !follows && !await_quiet();
  // A plain PUBLISH hides the requests behind it, which may be for any shard. So it counts as having no key.
  client.held_back = waits ? std::optional(route == Command::kByHub ? kNoSlot : slot) : std::nullopt;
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

// It runs at the hub's shard, which counts by its roster and stores that reply with the message (P9).
void publish(Call& call) {
  call.slot = messaging::kHubSlot;
  if (!call.may_publish(Publishes::kYes, Command::kByHub)) return;
  std::vector requests{&call.request()};
  requests.front()->route = Command::kByHub;
  if (call.parts.dialler.level >= kFifthProtocolLevel) return call.send(*requests.front());
  PublishCounts counts(call.args);
  counts.ask(call, requests);
  call.send_all(requests, std::bind_front(&PublishCounts::write, std::move(counts)));
}

}  // namespace quorate::gateway
