// The keys of a connection's requests that a full shard has refused, for as long as requests may follow that
// were sent in ignorance of it. Those that name such a key have to be refused too, or a retry would reorder
// them.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <algorithm>

#include "base/slots.h"
#include "replication/progress.h"

namespace quorate::node {

// Positions are those of the connection's input.
class RefusedKeys {
 public:
  void add(Slot slot, const replication::Footprint& keys, std::uint64_t position, std::uint64_t until) {
    if (until_.size() >= sweep_at_) {
      absl::erase_if(until_, [&](const auto& entry) { return entry.second <= position; });
      sweep_at_ = 2 * until_.size() + 1;
    }
    if (!keys) return void(until_[slot] = until);
    for (const std::uint64_t key : *keys) until_[key] = until;
  }

  bool touch(Slot slot, const replication::Footprint& keys, std::uint64_t position) const {
    const auto refused = [&](std::uint64_t key) {
      const auto found = until_.find(key);
      return found != until_.end() && position < found->second;
    };
    return !keys || refused(slot) || std::ranges::any_of(*keys, refused);
  }

 private:
  absl::flat_hash_map<std::uint64_t, std::uint64_t>
      until_;  // By a key's hash, or by a slot for all its keys.
  std::size_t sweep_at_ = 0;
};

}  // namespace quorate::node
