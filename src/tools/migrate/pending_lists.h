// Redis and Valkey tell their replicas nothing when a consumer reads its pending entries again, though that
// changes each entry's count and time of delivery. So the lists are read once more when the writes have
// stopped.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include "tools/migrate/feed.h"
#include "tools/migrate/target.h"

namespace quorate::migrate {

class PendingLists {
 public:
  // The target is getting this copy. If its later changes are `replayed`, no copy shows what becomes pending.
  void copied(const Dump& dump, bool replayed);
  std::size_t size() const { return small_.size() + large_.size(); }
  // Reports a change for each stream whose deliveries differ.
  void compare(Source& source, Target& target, absl::FunctionRef<void(Change)> changed) const;

 private:
  void compare_small(Source& source, absl::FunctionRef<void(Change)> changed) const;
  void compare_large(Source& source, Target& target, absl::FunctionRef<void(Change)> changed) const;

  // Those that have pending entries, with the hash of the payload that the target got.
  absl::flat_hash_map<std::string, std::size_t> small_;
  absl::flat_hash_set<std::string> large_;
};

}  // namespace quorate::migrate
