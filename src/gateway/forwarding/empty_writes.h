// How the forwarder's own errands reach the shards.
#pragma once

#include <absl/functional/function_ref.h>

#include "gateway/forwarding/origin.h"

namespace quorate::gateway {

// A GATEWAY CANCEL under a new number. It does nothing but bring its session's floor and its origin's pending
// cancels to a shard.
struct EmptyWrite {
  InternalOrigin& origin;
  ShardIndex shard;
  Slot slot = kNoSlot;
  std::shared_ptr<Session> session;  // Or null for the usual one.
};

using SubmitEmptyWrite = absl::FunctionRef<void(const EmptyWrite&)>;

}  // namespace quorate::gateway
