// What this node has been asked to put into its record while it is the primary. All of it lapses with the
// tenure.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <vector>

#include "cluster/gossip/learner.h"
#include "cluster/runtime/timers.h"
#include "cluster/shard/assignment.h"
#include "cluster/shard/orders.h"
#include "cluster/state/changes.h"
#include "cluster/state/local_map.h"
#include "cluster/timing.h"
#include "cluster/transport/outbox.h"

namespace quorate::cluster {

class PendingChanges {
 public:
  PendingChanges(const LocalMap& map, const Timing& timing, Timers& timers, Random& random, Outbox& outbox,
                 Learner& learner, Orders& orders, Assignment& assignment, const Proposer& proposer)
      : map_(map),
        timing_(timing),
        timers_(timers),
        random_(random),
        outbox_(outbox),
        learner_(learner),
        orders_(orders),
        assignment_(assignment),
        proposer_(proposer) {}

  void on(const replication::Admit& admit);
  void on(const replication::Evict& evict);
  void on(const replication::Abdicate& abdicate);
  void on(const replication::TransferEnded& ended);
  void on(const Sender& from, const BeginMove& begin);
  void on(const Sender& from, const Retire& retire);
  void on(const Sender& from, const Quit& quit);
  void on(const Sender& from, const StandBy& stand_by);
  void on(const Sender& from, const DropSaved& saved);

  std::optional<Vitals::Problem> problem() const;  // A move that gets nowhere.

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
    Epoch directed;  // The record at which the rebalancer aimed `begin_move` or `retire`.
    std::optional<Move> begin_move;
    bool retire = false;
    MoveId unstaged;  // The outgoing move, while its target has not staged it.
    Instant unstaged_until = kNever;
    MoveId drop_move;
    Instant drop_until = kNever;  // To claim it. Never, once it is claimed.
    MoveId abandon_move;
    std::map<ShardId, unsigned> unreached;  // How often in a row each target has taken no offer.
    MoveId saved_drop;                      // Of an incoming move.
    std::set<NodeId> savers;
    Instant ask_savers_at{};
    Instant savers_due = kNever;
    std::map<CopyId, std::uint64_t> standing_by;  // Under which roll each replica last said so.
    bool ending = false;                          // This copy has been told to start anew.
  };

  void follow_tenure();  // Drops what was asked in another.
  bool leads(Tenure tenure) const { return tenure && tenure == pending_.tenure; }
  std::optional<Member> admissible(const Admission& admission) const;
  void go_round_target(const replication::TransferEnded& ended);
  void review_move(const Record& record);
  Duration slowness() const;
  const NodeId& next_detour();
  void tell_primary();
  void end_if_claim_may_be_forgotten(const Record& record);
  const Record* source_with_drop() const;
  std::vector<NodeId> awaited_savers() const;
  void ask_savers();

  const LocalMap& map_;
  const Timing& timing_;
  Timers& timers_;
  Random& random_;
  Outbox& outbox_;
  Learner& learner_;
  Orders& orders_;
  Assignment& assignment_;
  const Proposer& proposer_;
  Pending pending_;
  Tenure abdicated_;
  std::size_t detours_ = 0;
  Instant next_word_{};  // To the primary.
};

}  // namespace quorate::cluster
