// What this node has been asked to put into its record while it is the primary. All of it lapses with the
// tenure. It keeps the admissions and evictions, and gathers the rest from a MoveDriver and a ColdStart.
#pragma once

#include <optional>
#include <vector>

#include "cluster/gossip/learner.h"
#include "cluster/runtime/timers.h"
#include "cluster/shard/assignment.h"
#include "cluster/shard/cold_start.h"
#include "cluster/shard/move_driver.h"
#include "cluster/shard/orders.h"
#include "cluster/state/changes.h"
#include "cluster/state/local_map.h"
#include "cluster/timing.h"
#include "cluster/transport/outbox.h"

namespace quorate::cluster {

class PendingChanges {
 public:
  PendingChanges(const LocalMap& map, const Timing& timing, Timers& timers, Outbox& outbox, Learner& learner,
                 Orders& orders, const Assignment& assignment, const Proposer& proposer, MoveDriver& moves,
                 ColdStart& cold_start)
      : map_(map),
        timing_(timing),
        timers_(timers),
        outbox_(outbox),
        learner_(learner),
        orders_(orders),
        assignment_(assignment),
        proposer_(proposer),
        moves_(moves),
        cold_start_(cold_start) {}

  void on(const replication::Admit& admit);
  void on(const replication::Evict& evict);
  void on(const replication::Abdicate& abdicate);
  void on(const replication::Laid& laid);
  void on(const Sender& from, const Quit& quit);

  // Forgets what is done or no longer wanted, and answers Admits.
  void review(bool unsettled);
  WantedChanges wanted_changes() const;
  Tenure abdicated() const { return abdicated_; }
  void claimed(const Record& record);

 private:
  struct Admission {
    replication::Member member;
    bool logs = false;
    Instant since;
    Epoch claimed;  // When it first was.
  };
  struct Eviction {
    WantedChanges::Eviction wish;
    Instant until;
  };
  struct Pending {
    Tenure tenure;
    std::vector<Admission> admissions;
    std::vector<Eviction> evictions;
    Instant abdicated_until = kNever;
    bool laid = false;
  };

  void follow_tenure();  // Drops what was asked in another.
  bool leads(Tenure tenure) const { return tenure && tenure == pending_.tenure; }
  std::optional<Member> admissible(const Admission& admission) const;

  const LocalMap& map_;
  const Timing& timing_;
  Timers& timers_;
  Outbox& outbox_;
  Learner& learner_;
  Orders& orders_;
  const Assignment& assignment_;
  const Proposer& proposer_;
  MoveDriver& moves_;
  ColdStart& cold_start_;
  Pending pending_;
  Tenure abdicated_;
};

}  // namespace quorate::cluster
