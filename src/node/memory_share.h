// Keeps the automatic limits in step with this node's share of its machine's memory.
//
// The share falls when another node starts on the machine. A node whose data is too large for the new share
// keeps the maxmemory that it had with fewer neighbours, until the data fits.
#pragma once

#include "base/time.h"
#include "cluster/routing.h"
#include "node/settings/settings.h"
#include "storage/posix_shared_memory.h"

namespace quorate::node {

class MemoryShare {
 public:
  explicit MemoryShare(Settings& settings) : settings_(settings) {}

  // Call it for each new routing or role, and now and then. Returns whether it has set the limits anew.
  bool follow(const cluster::Routing& routing, bool leading, Instant now);

 private:
  std::uint64_t maxmemory_among(unsigned nodes) const;
  bool recount_running(Instant now);

  Settings& settings_;
  std::size_t nodes_ = 0;  // In the cluster, when the memory was last measured.
  bool leading_ = false;
  Instant measure_at_{};
  unsigned running_ = 0;  // On the machine, in any cluster. They count only for an automatic maxmemory.
  std::optional<storage::NodeCount> recount_;
  Instant recount_at_{};
  unsigned counted_ = 1;  // How many of the machine's nodes maxmemory makes room for.
};

}  // namespace quorate::node
