// Keeps the record of this node's shard: decides when to hold a ballot on it, and what to claim.
//
// It remembers no plan. Whether to begin is judged against the last chosen record, and what to claim is
// judged afresh against the record that the voters return.
#pragma once

#include <optional>

#include "cluster/detection/detector.h"
#include "cluster/gossip/learner.h"
#include "cluster/paxos/proposer.h"
#include "cluster/runtime/event_log.h"
#include "cluster/runtime/timers.h"
#include "cluster/shard/assignment.h"
#include "cluster/shard/pauses.h"
#include "cluster/shard/pending_changes.h"
#include "cluster/state/changes.h"
#include "cluster/state/local_map.h"
#include "cluster/timing.h"
#include "cluster/transport/outbox.h"

namespace quorate::cluster {

class ShardController {
 public:
  ShardController(const LocalMap& map, const Timing& timing, Timers& timers, Random& random, Outbox& outbox,
                  Learner& learner, EventLog& log, Proposer& proposer, const Assignment& assignment,
                  Pauses& pauses, PendingChanges& pending, Detector& detector, Announcer& announcer)
      : map_(map),
        timing_(timing),
        timers_(timers),
        random_(random),
        outbox_(outbox),
        learner_(learner),
        log_(log),
        proposer_(proposer),
        assignment_(assignment),
        pauses_(pauses),
        pending_(pending),
        detector_(detector),
        announcer_(announcer) {}

  void on(const Sender& from, const Succeed& succeed);
  void on(const Sender& from, const YieldRequest& request);
  void on(const Sender&, const Yielded& yielded) { yielded_ = std::max(yielded_, yielded.epoch); }
  void on(const Sender& from, const Revive& revive);
  void on(const Sender& from, const Candidacy& standing);

  // Call before Assignment::turn, so that the View of a chosen record leaves in the same turn.
  void finish_ballot();
  void turn();

 private:
  // An invitation to take over from one tenure.
  struct Invitation {
    Tenure tenure;
    Instant until{};
  };

  bool invited(const Invitation& invitation, const Record& record);
  std::optional<Change> change_to(const Record* base, Epoch epoch);
  bool my_turn_to_stand(const Record& record);
  bool should_settle();
  bool expects_change();
  void announce_candidacy(const Record& record);
  void consider_ballot();
  void decide();
  bool prepared_to_claim(Change& change, const Record* base);
  void offer_hand_over(const Record& record);

  const LocalMap& map_;
  const Timing& timing_;
  Timers& timers_;
  Random& random_;
  Outbox& outbox_;
  Learner& learner_;
  EventLog& log_;
  Proposer& proposer_;
  const Assignment& assignment_;
  Pauses& pauses_;
  PendingChanges& pending_;
  Detector& detector_;
  Announcer& announcer_;
  std::vector<Event> events_;  // Of the claim that is out.
  bool wants_mark_ = false;
  Epoch lonely_in_;
  Instant lonely_since_{};
  Revision revision_;

  Tenure vacant_;  // The tenure whose primary is to be replaced.
  Instant vacant_since_{};
  Instant rival_seen_{};
  Instant next_candidacy_{};
  Backoff settle_timer_;

  bool only_settling_ = false;
  bool early_ = false;  // The ballot began before its cause was certain.

  Invitation succeed_;
  Invitation revive_;
  Epoch yielded_;
  Instant next_yield_request_{};
  Instant next_offer_{};
};

}  // namespace quorate::cluster
