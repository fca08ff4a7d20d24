// A node applies a user's rules to what it is sent. For all else, the gateway goes by a node's list.
#include "gateway/clients/call.h"

namespace quorate::gateway {
namespace {

constexpr Duration kLongestRightsCheck = 1s;

// The home shard comes first, and then all the others.
std::vector<ShardIndex> shards_for_round(const ShardMap& map, int round) {
  if (round == 0 && map.home() != kNoShard) return {map.home()};
  std::vector<ShardIndex> shards = round <= 1 ? map.active() : std::vector<ShardIndex>();
  std::erase_if(shards, [&](ShardIndex shard) {
    return shard == map.home() || map[shard].state != Shard::State::kServing;
  });
  return shards;
}

}  // namespace

// A denial is always confirmed, so that a node logs it, and a right that was just granted holds at once. If
// no shard answers, the last list stands, as the users of a node that is cut off do.
bool Call::await_rights(const commands::Command& needed) {
  if (!client.login->rights.deny(needed) && !parts.dialler.lacks_rights_of(*client.login)) return true;
  Client::RightsCheck& check = client.rights_check;
  if (check.position != client.position) check = {client.position};
  if (check.answered) return true;
  const std::vector<ShardIndex> shards = shards_for_round(parts.map, check.rounds);
  if (shards.empty()) return true;
  if (!await_quiet()) return false;
  ++check.rounds;
  std::vector<Command*> requests;
  for (const ShardIndex shard : shards)
    requests.emplace_back(&aside(shard, {"GATEWAY", "DENIED", needed.name}))->hasty_wait =
        kLongestRightsCheck;
  ask_first(requests, [&check, &table = parts.table, login = client.login,
                       edition = parts.dialler.users_edition](std::span<const std::string> answers) {
    for (const std::string& answer : answers) check.answered |= login->rights.learn(table, answer, edition);
  });
  return false;
}

std::optional<std::string> Call::denial_of(const commands::Command& needed) const {
  if (!client.login->rights.deny(needed)) return std::nullopt;
  return resp::Refusal(resp::Reason::kCommandDenied, {client.login->name(), needed.name}).text;
}

}  // namespace quorate::gateway
