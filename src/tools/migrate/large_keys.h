// A key that changes is normally copied afresh, which is safe to repeat. For a large one that costs too much,
// so its changes are replayed on the target, for as long as nothing casts doubt on them.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "tools/migrate/feed.h"
#include "tools/migrate/target.h"

namespace quorate::migrate {

class LargeKeys {
 public:
  // Its next copy should come with an offset.
  bool contains(std::string_view key) const { return !keys_.empty() && keys_.contains(std::string(key)); }
  // The target now has this. A key is taken up only once it is seen to change.
  void copied(const Dump& dump, bool changed);
  void forget(const std::string& key) { keys_.erase(key); }
  void clear();

  // False if the key must be copied afresh.
  bool take(Change& change);
  // Sends what was taken, and returns the keys that must be copied afresh after all.
  Keys replay(Target& target);

 private:
  struct State {
    std::optional<std::uint64_t>
        offset;  // The target has the changes up to here. Without it, none is replayed.
    std::int64_t deadline = Dump::kPermanent;
    std::vector<Command> queued;
  };

  absl::flat_hash_map<std::string, State> keys_;
  Keys waiting_;  // Those with commands queued.
};

}  // namespace quorate::migrate
