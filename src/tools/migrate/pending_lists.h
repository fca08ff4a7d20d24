// Redis and Valkey tell their replicas nothing when a consumer reads its pending entries again, though that
// changes each entry's count and time of delivery. So the lists are read once more when the writes have
// stopped.
#pragma once

#include <absl/container/flat_hash_set.h>

#include "tools/migrate/feed.h"
#include "tools/migrate/target.h"

namespace quorate::migrate {

class PendingLists {
 public:
  // The target is getting this copy. If its later changes are `replayed`, no copy shows what becomes pending.
  void copied(const Dump& dump, bool replayed);
  // Reports a change for each stream whose deliveries differ.
  void compare(Source& source, Target& target, absl::FunctionRef<void(Change)> changed) const;

 private:
  absl::flat_hash_set<std::string> streams_;  // Those that may have pending entries.
};

}  // namespace quorate::migrate
