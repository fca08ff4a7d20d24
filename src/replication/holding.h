// What a node has of a shard's data, in its own words. An operator's recovery goes by nothing else.
#pragma once

#include <optional>

#include "base/codec.h"
#include "base/ids.h"
#include "base/slots.h"

namespace quorate::replication {

struct Holding {
  enum class State : std::uint8_t {
    kUnread,    // It is reading its folder, and may not even know the shard yet.
    kShelved,   // A full copy has put the data out of memory, and has not replaced its files.
    kChanging,  // It leads, or is linked to a primary.
    kUnsaved,   // Its data is whole in memory alone, so it could serve nothing yet.
    kAtRest,
  };
  State state = State::kUnread;
  std::optional<ShardId> shard;
  Position position;            // Unless it is unread or changing.
  std::optional<SlotSet> keys;  // If it is at rest: the slots in which it has any.
  SlotSet given_up;             // Likewise: some that its log shows to have left its shard.

  bool has_data_of(ShardId of) const { return state == State::kAtRest && shard == of && position.tenure; }
  bool may_have_data_of(ShardId of) const {
    return state != State::kAtRest && (shard == of || (!shard && state == State::kUnread));
  }

  QUORATE_FIELDS(state, shard, position, keys, given_up)
  bool valid() const { return state <= State::kAtRest; }
  friend bool operator==(const Holding&, const Holding&) = default;
};

}  // namespace quorate::replication
