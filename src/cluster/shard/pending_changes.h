// What this node has been asked to put into its record while it is the primary. All of it lapses with the
// tenure.
#pragma once

#include <optional>
#include <vector>

#include "cluster/context.h"
#include "cluster/state/changes.h"

namespace quorate::cluster {

class PendingChanges {
 public:
  explicit PendingChanges(Context& context) : context_(context) {}

  void on(const replication::Admit& admit);
  void on(const replication::Evict& evict);
  void on(const replication::Abdicate& abdicate);
  void on(const replication::TransferEnded& ended);
  void on(const Sender& from, const BeginMove& begin);
  void on(const Sender& from, const Retire& retire);
  void on(const Sender& from, const Quit& quit);

  // Forgets what is done or no longer wanted, and answers Admits. Call it after Assignment has sent the
  // newest View.
  void review(bool unsettled);
  WantedChanges wanted_changes() const;
  void claimed(const Record& record);

 private:
  struct Admission {
    replication::Member member;
    Instant until;  // To wait for the node's entry to name this copy.
    bool claimed = false;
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
    Epoch directed;  // The record at which the steward aimed `begin_move` or `retire`.
    std::optional<Move> begin_move;
    bool retire = false;
    MoveId unstaged;  // The outgoing move, while its target has not staged it.
    Instant unstaged_until = kNever;
    MoveId drop_move;
    MoveId abandon_move;
  };

  bool leads(Tenure tenure);
  std::optional<Member> admissible(const replication::Member& member) const;
  void review_move(const Record& record);

  Context& context_;
  Pending pending_;
};

}  // namespace quorate::cluster
