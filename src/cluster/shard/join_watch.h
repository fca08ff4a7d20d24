// Notices that this node is getting nowhere in joining its shard, so that the rebalancer can try another. The
// node may answer every probe and still be out of its primary's reach, or get only small packets.
#pragma once

#include <optional>

#include "cluster/shard/assignment.h"

namespace quorate::cluster {

class JoinWatch {
 public:
  JoinWatch(const LocalMap& map, const Timing& timing, Timers& timers, EventLog& log,
            const Assignment& assignment)
      : map_(map), timing_(timing), timers_(timers), log_(log), assignment_(assignment) {}

  void on(const replication::Advanced& advanced);
  void turn();

  bool stalled() const { return attempt_.stalled; }

 private:
  // To join one shard under one primary, or else a time as a spare.
  struct Attempt {
    std::optional<ShardId> shard;
    Tenure tenure;
    bool stalled = false;
    Duration fruitless{};  // Since the last progress, less the time for which it had to wait.
    Instant caught_up_at = kNever;
  };

  bool must_wait(const Record* record) const;

  const LocalMap& map_;
  const Timing& timing_;
  Timers& timers_;
  EventLog& log_;
  const Assignment& assignment_;
  Attempt attempt_;
  Instant counted_to_ = kNever;  // Never, while time does not count.
};

}  // namespace quorate::cluster
