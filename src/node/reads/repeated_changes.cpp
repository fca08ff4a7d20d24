#include "node/reads/repeated_changes.h"

#include <algorithm>
#include <utility>
#include <vector>

#include "commands/parts.h"

namespace quorate::node::reads {

LateAnswer RepeatedChanges::ask(Connection& client, const commands::Prepared& request, Instant now) {
  const std::uint64_t digest = commands::FunctionChange::digest_of(*request.command, request.args);
  if (!client.fetches_map_when_told() || client.in_multi || !client.authenticated ||
      request.fault != commands::Prepared::Fault::kNone ||
      !executor_.parts().last_function_change.is_recent(digest, now) || !executor_.permits(client, request) ||
      std::exchange(client.extras().asked_change_position, client.position) == client.position)
    return {};

  const cluster::Routing& routing = router_.routing();
  std::vector<std::shared_ptr<const Exchange>> exchanges;
  for (const cluster::Routing::Shard& shard : routing.shards) {
    if (shard.state == cluster::Routing::Shard::State::kServing && shard.primary != routing.self) {
      const Address& address = routing.nodes[shard.primary].address;
      exchanges.push_back(lines_.to(address).send(address, {.change = digest}, {}));
    }
  }
  return [&client, exchanges = std::move(exchanges), give_up_at = now + router_.options().hold_time](
             resp::Writer&, Instant later) {
    const bool refused = client.extras().change_was_refused = std::ranges::any_of(
        exchanges, [](const auto& exchange) { return exchange->answer && exchange->answer->awaits_change; });
    const bool answered =
        std::ranges::all_of(exchanges, [](const auto& exchange) { return exchange->answer.has_value(); });
    return refused || answered || later >= give_up_at ? std::nullopt : std::optional(give_up_at);
  };
}

}  // namespace quorate::node::reads
