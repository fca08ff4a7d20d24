// A command for every shard. Each part names its slots, and runs only at a shard that still serves them. The
// slots of any other part are asked for again, so that all are covered although they move and the map is old.
#include <fmt/core.h>

#include <algorithm>

#include "base/testing.h"
#include "gateway/clients/call.h"

namespace quorate::gateway {
namespace {

using FanOut = Client::FanOut;

struct Target {
  ShardIndex shard;
  SlotSet slots;
};

// A shard that has answered for itself has thereby answered for the slots that it gets later. One that has
// not is asked even if its slots are covered: they may have come by way of a shard that had yet to answer.
std::vector<Target> next_targets(const ShardMap& map, FanOut& fan_out, Cover cover) {
  std::vector<Target> targets;
  for (const ShardIndex shard : map.active()) {
    SlotSet slots = cover == Cover::kShards ? map.slots_of(shard) : map.slots_of(shard) & fan_out.left;
    if (cover == Cover::kShards && std::ranges::count(fan_out.shards, shard) != 0) {
      fan_out.left = fan_out.left - slots;
    } else if (!slots.empty()) {
      targets.push_back({shard, std::move(slots)});
    }
  }
  return targets;
}

}  // namespace

// The call is put off while its parts are under way, so that it can send more.
void send_to_shards(Call& call, Combine combine, Cover cover) {
  Client& client = call.client;
  const ShardMap& map = call.parts.map;
  if (!client.fan_out) client.fan_out = std::make_unique<FanOut>();
  FanOut& fan_out = *client.fan_out;
  std::vector<Target> targets = next_targets(map, fan_out, cover);
  if (targets.empty()) {
    if (!call.await_map(fan_out.left.empty())) return;
    if (!fan_out.left.empty()) fan_out.parts.push_back(fmt::format("-{}\r\n", kNoOwner));
    combine(fan_out.parts, call.reply);
    return client.fan_out.reset();
  }

  std::vector<Request*> requests;
  for (const Target& target : targets) {
    Request& request = *requests.emplace_back(&call.request());
    request.pinned_shard = target.shard;
    request.slots = target.slots;
    if (!call.command.has(commands::kRead | commands::kWrite) || QUORATE_BROKEN("N9_expect")) continue;
    request.expectation = {"SLOTS", target.slots.text()};
    if (request.kind == Request::Kind::kRead) request.kind = Request::Kind::kScriptedRead;
  }
  call.send_all(requests, [&fan_out, &map, cover, targets = std::move(targets)](
                              std::span<const std::string> parts, resp::Writer& /*reply*/) {
    for (std::size_t i = 0; i < parts.size(); ++i) {
      // What a shard did for itself no longer matters once it is gone.
      const bool gone = cover == Cover::kShards && parts[i].starts_with('-') && map.retired(targets[i].shard);
      if (parts[i] == kShardLostSlots || gone) {
        QUORATE_PROBE("a gateway asks again for slots that have moved");
        continue;
      }
      fan_out.left = fan_out.left - targets[i].slots;
      fan_out.parts.push_back(parts[i]);
      fan_out.shards.push_back(targets[i].shard);
    }
  });
  call.run_alone();
  call.put_off = true;
}

}  // namespace quorate::gateway
