// What the slow log says of a request that is being settled.
#pragma once

#include "gateway/core/slow_request.h"
#include "gateway/forwarding/origin.h"

namespace quorate::gateway {

inline SlowRequest describe_slow(const Request& request, std::string_view reply, const ShardMap& map,
                                 Instant now, Duration stalled) {
  std::string_view arguments = request.command().arguments;
  resp::Token name;
  resp::read_token(arguments, name);
  if (name.text == "GATEWAY") resp::read_token(arguments, name);
  const ShardIndex shard = request.last_send.shard;
  return {.client = request.origin->id,
          .sender = request.origin->sender(),
          .command = std::string(name.text),
          .shard = shard == kNoShard ? -1 : map[shard].id,
          .failed = reply.starts_with('-'),
          .setbacks = request.trouble.failures,
          .total = now + stalled - request.command().began_at,
          .at_node = request.sent() != nullptr ? now - request.last_send.at : Duration()};
}

}  // namespace quorate::gateway
