// Watches for the first write that a new primary acknowledges, which ends its shard's outage.
#pragma once

#include "replication/progress.h"

namespace quorate::node {

class FirstWrite {
 public:
  void await() { *this = {}; }
  void wrote(const replication::Barrier& barrier) {
    if (!barrier_.round) barrier_ = barrier;
  }
  bool is_released_by(const replication::Progress& progress) const {
    return !noted_ && barrier_.round && progress.passes(barrier_);
  }
  void noted() { noted_ = true; }

 private:
  replication::Barrier barrier_;
  bool noted_ = false;
};

}  // namespace quorate::node
