// A command for every shard. Each part names its slots, and runs only at a shard that still serves them. The
// slots of any other part are asked for again, so that all are covered although they move and the map is old.
#include <fmt/core.h>

#include <algorithm>

#include "base/testing.h"
#include "gateway/clients/clients.h"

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
    SlotSet slots = cover != Cover::kSlots ? map.slots_of(shard) : map.slots_of(shard) & fan_out.left;
    if (cover != Cover::kSlots && std::ranges::count(fan_out.shards, shard) != 0) {
      fan_out.left = fan_out.left - slots;
    } else if (!slots.empty()) {
      targets.push_back({shard, std::move(slots)});
    }
  }
  return targets;
}

bool needs_confirming(const FanOut& fan_out, Cover cover) {
  return cover == Cover::kShardsAndHeirs && !fan_out.confirmed && !fan_out.parts.empty() &&
         std::ranges::none_of(fan_out.parts, [](const std::string& part) { return part.starts_with('-'); }) &&
         !QUORATE_BROKEN("N12_confirm");
}

// The map may lack a shard that was made from one which had yet to run the command. So each shard of the map
// confirms, in a write, that it still has the epoch in which it had its slots when this pass began.
void confirm_owners(Call& call, FanOut& fan_out) {
  const ShardMap& map = call.parts.map;
  const std::array<std::string_view, 2> question{"GATEWAY", "EPOCH"};
  std::vector<Command*> requests;
  std::vector<std::int64_t> epochs;
  for (const ShardIndex shard : map.active()) {
    Command& request = *requests.emplace_back(&call.request(question));
    request.pinned_shard = shard;
    request.slots = map.slots_of(shard);
    request.expectation = {"SLOTS", request.slots.text()};
    epochs.push_back(map[shard].epoch);
  }
  call.ask_first(requests, [&fan_out, epochs = std::move(epochs),
                            version = map.version()](std::span<const std::string> parts) {
    fan_out.confirmed = true;
    for (std::size_t i = 0; i < parts.size(); ++i) {
      const std::int64_t epoch = parts[i].starts_with(':') ? integer_of(parts[i]) : epochs[i];
      if (epoch > epochs[i]) fan_out.outdated_map = version;
      if (epoch != epochs[i] || parts[i] == kShardLostSlots) {
        QUORATE_PROBE("a gateway finds that a shard has changed since its first pass");
        fan_out.confirmed = false;
      } else if (parts[i].starts_with('-')) {
        fan_out.parts.push_back(parts[i]);
      }
    }
  });
}

}  // namespace

// The call is put off while its parts are under way, so that it can send more.
bool ask_shards(Call& call, Cover cover, const Prepare& prepare) {
  Client& client = call.client;
  const ShardMap& map = call.parts.map;
  if (!client.fan_out) client.fan_out = std::make_unique<FanOut>();
  FanOut& fan_out = *client.fan_out;
  const bool confirms = needs_confirming(fan_out, cover);
  if (confirms) fan_out.left = SlotSet::all();
  std::vector<Target> targets = next_targets(map, fan_out, cover);
  if (targets.empty()) {
    const bool covered = fan_out.left.empty() && fan_out.outdated_map != map.version();
    if (!call.await_map(covered)) return false;
    if (confirms && covered) return confirm_owners(call, fan_out), false;
    if (!covered) fan_out.parts.push_back(fmt::format("-{}\r\n", kNoOwner));
    return true;
  }

  std::vector<Command*> requests;
  for (const Target& target : targets) {
    Command& request = *requests.emplace_back(&call.request());
    request.pinned_shard = target.shard;
    request.slots = target.slots;
    if (!call.command.has(commands::kRead | commands::kWrite) || QUORATE_BROKEN("N9_expect")) continue;
    request.expectation = {"SLOTS", target.slots.text()};
    if (request.kind == Command::Kind::kRead) request.kind = Command::Kind::kScriptedRead;
    if (prepare) prepare(request);
  }
  call.ask_first(requests, [&client, &fan_out, &map, cover,
                            targets = std::move(targets)](std::span<const std::string> parts) {
    for (std::size_t i = 0; i < parts.size(); ++i) {
      // What a shard did for itself no longer matters once it is gone.
      const bool gone = cover != Cover::kSlots && parts[i].starts_with('-') && map.retired(targets[i].shard);
      if (parts[i] == kShardLostSlots || gone) {
        QUORATE_PROBE("a gateway asks again for slots that have moved");
        continue;
      }
      fan_out.left = fan_out.left - targets[i].slots;
      if (!client.clients.reserve(client, parts[i].size())) return;
      fan_out.bytes += fan_out.parts.emplace_back(parts[i]).size();
      fan_out.shards.push_back(targets[i].shard);
    }
  });
  return false;
}

void send_to_shards(Call& call, const Combine& combine, Cover cover, const Prepare& prepare) {
  if (!ask_shards(call, cover, prepare)) return;
  Client& client = call.client;
  client.join(client.replies.reserve(), std::move(client.fan_out->parts), combine);
  client.fan_out.reset();
}

}  // namespace quorate::gateway
