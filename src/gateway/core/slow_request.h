// A request that was slow, and where its time went.
#pragma once

#include <cstdint>
#include <string>

#include "base/time.h"

namespace quorate::gateway {

struct SlowRequest {
  std::uint64_t client = 0;
  std::string sender;  // As Origin::sender gives it.
  std::string command;
  std::int64_t shard = -1;
  bool failed = false;
  unsigned setbacks = 0;  // Refusals and lost links.
  Duration total{};
  Duration at_node{};  // From its last send to the node's reply.
};

}  // namespace quorate::gateway
