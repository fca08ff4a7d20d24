// Keeps the record of this node's shard: decides when to hold a ballot on it, and what to claim.
//
// It keeps why its ballot began, but no plan. Whether to begin is judged against the last chosen record, and
// what to claim is judged afresh against the record that the voters return.
#pragma once

#include <optional>
#include <variant>

#include "cluster/detection/detector.h"
#include "cluster/gossip/cluster_clock.h"
#include "cluster/gossip/learner.h"
#include "cluster/paxos/proposer.h"
#include "cluster/runtime/event_log.h"
#include "cluster/runtime/timers.h"
#include "cluster/shard/assignment.h"
#include "cluster/shard/pauses.h"
#include "cluster/shard/pending_changes.h"
#include "cluster/shard/tenure_check.h"
#include "cluster/shard/vacancy.h"
#include "cluster/state/changes.h"
#include "cluster/state/local_map.h"
#include "cluster/timing.h"
#include "cluster/transport/outbox.h"

namespace quorate::cluster {

class ShardController {
 public:
  ShardController(const LocalMap& map, const Timing& timing, Timers& timers, Random& random, Outbox& outbox,
                  Learner& learner, EventLog& log, Proposer& proposer, const Assignment& assignment,
                  Pauses& pauses, PendingChanges& pending, const Detector& detector, Announcer& announcer,
                  const ClusterClock& clock, const TenureCheck& tenure_check)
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
        announcer_(announcer),
        clock_(clock),
        tenure_check_(tenure_check) {}

  void on(const Sender& from, const Succeed& succeed);
  void on(const Sender& from, const YieldRequest& request);
  void on(const Sender&, const Yielded& yielded) { yielded_ = std::max(yielded_, yielded.epoch); }
  void on(const Sender& from, const Revive& revive);
  void on(const Sender& from, const Candidacy& standing);
  // Takes over from the primary of that tenure by a planned hand-over, and drops it as slow.
  void relieve(Tenure tenure, Sidelined why);

  // Call it before this node's entry is refreshed, which refutes a FAIL.
  void heed_own_fail();
  void finish_ballot();
  void turn();
  std::optional<Prepare> speculative_request() const;  // To go with the detector's checks.

 private:
  // An invitation to take over from one tenure.
  struct Invitation {
    Tenure tenure;
    Instant until{};
  };

  // Why a ballot runs.
  struct Reconfigure {};  // The primary changes its own record, or a node forms a new shard.
  struct TakeOver {
    Evidence evidence;
  };
  struct HandOver {};     // The same, from a primary that does not object.
  struct Settle {};       // It finds out whether a record was chosen unbeknown to this node, or ends a wait.
  struct Speculative {};  // It collects promises for a change whose cause is not yet certain.
  using Purpose = std::variant<Reconfigure, TakeOver, HandOver, Settle, Speculative>;

  // The last copy's wait before it claims to be alone.
  struct Loneliness {
    Epoch epoch;
    Instant since;
  };

  template <typename Kind>
  bool purpose_is() const {
    return std::holds_alternative<Kind>(purpose_);
  }
  bool speculating() const {
    return purpose_is<Speculative>() && proposer_.step() == Proposer::Step::kVoting;
  }
  WantedChanges wanted_changes() const;  // While this node leads.
  bool invited(const Invitation& invitation, const Record& record) const;
  std::optional<Change> change_to(const Record* base, Epoch epoch) const;
  Instant turn_to_stand() const;
  bool should_settle() const;
  bool expects_change() const;
  bool can_skip_promises() const;
  std::optional<Purpose> reason_for_ballot() const;

  void give_way_if_unreached();
  void follow_vacancy();
  void pursue(Purpose purpose);
  void consider_ballot();
  void log_candidacy(const Record& record);
  void decide();
  bool relief_is_at_hand(const Record& base, const Record& alone) const;
  bool prepare_claim(Change& change, const Record* base);
  void tell_shard_peers();
  void tell_joiners();
  void ask_for_logs();
  void wake_for_deadlines();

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
  const Detector& detector_;
  Announcer& announcer_;
  const ClusterClock& clock_;
  const TenureCheck& tenure_check_;

  Purpose purpose_;            // Of the latest ballot.
  std::vector<Event> events_;  // Of the claim that is out.
  bool wants_mark_ = false;
  Loneliness lonely_;
  Instant pair_since_ = kNever;  // The shard has had just two copies in sync.
  Instant unreached_since_ = kNever;
  Revision revision_;
  std::optional<Vacancy> vacancy_;
  Instant next_candidacy_{};
  Instant next_log_request_{};

  Invitation succeed_;
  Tenure appointed_after_;  // An operator has asked this node to succeed it.
  Invitation relieve_;
  Sidelined relief_reason_;
  Invitation revive_;
  Revive revival_order_;
  Epoch yielded_;
  Epoch yield_asked_;  // By the ballot of this epoch.
  Backoff yield_requests_;
  Instant next_offer_{};
  Instant next_call_for_logger_{};
  Epoch called_for_logger_;
};

}  // namespace quorate::cluster
