// What clients are told of a shard that can take no more data.
#pragma once

#include <optional>

#include "replication/room.h"
#include "resp/refusals.h"

namespace quorate::serving {

constexpr std::optional<resp::Reason> reason_for(replication::Shortage shortage) {
  if (shortage == replication::Shortage::kNone) return std::nullopt;
  return shortage == replication::Shortage::kDisk ? resp::Reason::kOutOfDisk : resp::Reason::kMachineFull;
}

}  // namespace quorate::serving
