// Settles the records that a roll began with in doubt, by ballots that change nothing. A shard's own nodes
// usually do so first, but it may have none left, or none that knows of it. Only the steward's is active.
#pragma once

#include "cluster/context.h"
#include "cluster/paxos/proposer.h"

namespace quorate::cluster {

class InDoubtResolver {
 public:
  explicit InDoubtResolver(Context& context) : proposer(context), context_(context) {}

  Proposer proposer;

  void turn();

 private:
  void begin_next();

  Context& context_;
  std::uint64_t roll_ = 0;
  Instant begin_at_ = kNever;
};

}  // namespace quorate::cluster
