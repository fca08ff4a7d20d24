// Tells why a follower's stream is silent. One lost packet can silence it for as long as a fault does, so the
// primary sends echoes on the bus, to that follower and to another. A follower that answers them is given
// time, unless it loses far more of them than the other.
#pragma once

#include <map>

#include "cluster/detection/path_test.h"
#include "cluster/detection/truce.h"
#include "cluster/shard/pending_changes.h"
#include "cluster/transport/host_budget.h"

namespace quorate::cluster {

class FollowerCheck {
 public:
  FollowerCheck(const LocalMap& map, const Timing& timing, Timers& timers, Outbox& outbox, HostBudget& budget,
                const Truce& truce, PendingChanges& pending)
      : map_(map),
        timing_(timing),
        timers_(timers),
        outbox_(outbox),
        budget_(budget),
        truce_(truce),
        pending_(pending) {}

  void on(const replication::Quiet& quiet);
  void on(const replication::Heard& heard);
  void on(const replication::Evict& evict);  // Passes it on, or not yet.
  void on(const Sender& from, const Echo& answer);
  void turn();
  // Echoes to two followers have just been lost, which points at the primary itself.
  bool has_own_losses() const { return !timers_.reached(own_losses_until_); }

 private:
  struct Check {
    std::uint32_t number;
    std::array<NodeId, 2> ends;  // By PathTest::Path.
    PathTest test;
    Instant next_echo{};
    Instant silent_since = kNever;
    Instant sent_at{};
    Instant answered_at{};
  };

  bool pursue(Check& check);  // False once it is over.

  const LocalMap& map_;
  const Timing& timing_;
  Timers& timers_;
  Outbox& outbox_;
  HostBudget& budget_;
  const Truce& truce_;
  PendingChanges& pending_;
  std::map<NodeId, Check> checks_;
  Instant own_losses_until_{};
  std::uint32_t number_ = 1U << 31;  // Apart from those of the Examiner.
};

}  // namespace quorate::cluster
