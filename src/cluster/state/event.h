// A step worth a line in the operator's log.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "base/ids.h"

namespace quorate::cluster {

struct Event {
  std::string kind;  // docs/admin-api.md lists them.
  std::string text;
  std::optional<ShardId> shard;
  std::optional<NodeId> node;
  Epoch epoch;
  std::vector<NodeId> voters;  // Those whose answers decided it, out of `seats`.
  unsigned seats = 0;
  std::int64_t time_us = 0;  // Unix time.
};

}  // namespace quorate::cluster
