// Gives up the links on which a node owes a reply for too long. Their requests are then sent again, or not,
// as after any other loss of a link.
#pragma once

#include "gateway/core/directory.h"
#include "gateway/forwarding/link_pool.h"

namespace quorate::gateway {

class Silences {
 public:
  Silences(const Dialler& dialler, const ShardMap& map, Directory& directory, LinkPool& pool);

  // Call it about every 100 ms.
  void tend(Instant now);

 private:
  void check(DataLink& link, Instant now);
  bool is_overdue(const DataLink& link, Instant now) const;
  void answer_hasty_requests(const DataLink& link, Instant now);

  const Dialler& dialler_;
  const Options& options_;
  const ShardMap& map_;
  Directory& directory_;
  LinkPool& pool_;
  InternalOrigin nobody_;  // It takes over requests that are sent, and no longer awaited.
};

}  // namespace quorate::gateway
