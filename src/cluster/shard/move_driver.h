// A primary's part in moving slots, as their source or their target (S15). All of it lapses with the tenure.
#pragma once

#include <map>
#include <set>

#include "cluster/shard/assignment.h"
#include "cluster/shard/detours.h"
#include "cluster/state/changes.h"

namespace quorate::cluster {

// What to add to a wait for a ballot. Slow voters must not be taken for absent ones, or every try would be
// given up.
inline Duration allowance_for_voters(const Proposer& proposer, const Timing& timing) {
  return 2 * std::min(proposer.vote_time(), timing.save_hung_after);
}

class MoveDriver {
 public:
  MoveDriver(const LocalMap& map, const Timing& timing, Timers& timers, Random& random, Outbox& outbox,
             Assignment& assignment, const Proposer& proposer)
      : map_(map),
        timing_(timing),
        timers_(timers),
        random_(random),
        outbox_(outbox),
        assignment_(assignment),
        proposer_(proposer) {}

  void on(const replication::TransferEnded& ended);
  void on(const Sender& from, const BeginMove& begin);
  void on(const Sender& from, const Retire& retire);
  void on(const Sender& from, const DropSaved& saved);
  void turn();

  // Call it once the admissions are listed, since it may put those off.
  void add_wishes(WantedChanges& wanted_changes) const;
  void claimed(const Record& record);
  std::optional<Vitals::Problem> problem() const;  // A move that gets nowhere.

 private:
  struct Pending {
    Tenure tenure;
    Epoch directed;  // The record at which the rebalancer aimed `begin_move` or `retire`.
    std::optional<Move> begin_move;
    bool retire = false;
    Instant feeds_served_until = kNever;  // From when it is first told to retire.
    MoveId unstaged;                      // The outgoing move, while its target has not staged it.
    Instant unstaged_until = kNever;
    MoveId drop_move;
    Instant drop_until = kNever;  // To claim it. Never, once it is claimed.
    MoveId abandon_move;
    std::map<ShardId, unsigned> unreached;  // How often in a row each target has taken no offer.
    MoveId saved_drop;                      // Of an incoming move.
    std::set<NodeId> savers;
    Instant ask_savers_at{};
    Instant savers_due = kNever;
  };

  void follow_tenure();  // Drops what was asked in another.
  bool leads(Tenure tenure) const { return tenure && tenure == pending_.tenure; }
  Duration slowness() const { return allowance_for_voters(proposer_, timing_); }
  void go_round_target(const replication::TransferEnded& ended);
  void review_move(const Record& record);
  const Record* source_with_drop() const;
  std::vector<NodeId> awaited_savers() const;
  void ask_savers();

  const LocalMap& map_;
  const Timing& timing_;
  Timers& timers_;
  Random& random_;
  Outbox& outbox_;
  Assignment& assignment_;
  const Proposer& proposer_;
  Pending pending_;
  Detours detours_;
};

}  // namespace quorate::cluster
