// Works out which shard this node should hold, and keeps its copy's View of that shard up to date.
//
// No copy may ever be named by two shards' records. So a node stays where it is while a claim of its own may
// yet be chosen.
#pragma once

#include <optional>
#include <variant>

#include "cluster/gossip/learner.h"
#include "cluster/paxos/proposer.h"
#include "cluster/runtime/event_log.h"
#include "cluster/runtime/timers.h"
#include "cluster/shard/orders.h"
#include "cluster/state/local_map.h"
#include "cluster/timing.h"
#include "cluster/transport/outbox.h"

namespace quorate::cluster {

class Assignment {
 public:
  Assignment(const LocalMap& map, const Timing& timing, Timers& timers, Random& random, Outbox& outbox,
             Learner& learner, EventLog& log, Orders& orders, const Proposer& proposer)
      : map_(map),
        timing_(timing),
        timers_(timers),
        random_(random),
        outbox_(outbox),
        learner_(learner),
        log_(log),
        orders_(orders),
        proposer_(proposer) {}

  void restore(std::optional<ShardId> wanted) { wanted_shard_ = wanted; }
  // CREATE has placed this node.
  void placed(std::optional<ShardId> shard) { wanted_shard_ = wanted_shard_ ? wanted_shard_ : shard; }
  void on_status(const replication::Status& status);
  void on(const Sender& from, const Assign& assign);
  void on(const Sender& from, const MayRebuild&);
  void on(const Sender& from, const Revive& revive);
  void on(const Sender& from, const Released& released);
  // This node will never claim the drop of that move, so its copy may serve the range again.
  void withdraw(MoveId move) { stale_ |= std::exchange(withdrawn_, move) != move; }
  void turn();

  const std::optional<replication::Status>& status() const { return status_; }  // The copy's latest.
  std::optional<ShardId> wanted_shard() const { return wanted_shard_; }
  std::optional<ShardId> asks_for() const;  // What its entry says.
  bool reassigned() const { return reassigned_; }
  Version least_version() const { return least_version_; }
  bool awaits_turn_to_rebuild() const {
    return status_->phase == replication::Status::Phase::kWaiting && view_ && !view_->may_rebuild;
  }
  // This node has been told to start its shard, and holds no data that would stand in the way.
  bool founding() const { return founding_ && map_.home && !holds_other_data(); }

 private:
  struct Spare {};
  struct Joining {  // No record names this node yet.
    ShardId shard;
  };
  struct Recorded {  // A record counts on this node's data.
    ShardId shard;
  };
  struct Quitting {  // It wants to go elsewhere, and asks the primary to release it.
    ShardId shard;
    std::uint64_t nonce;
    Backoff timer;
  };
  using State = std::variant<Spare, Joining, Recorded, Quitting>;

  bool holds_other_data() const { return status_->shard && status_->shard != map_.home; }
  const Record* held_record() const;
  const Record* naming_record() const;
  bool holds_last_data() const;  // Of a dead shard.
  bool must_empty() const;
  bool owes_comparison(const Record& record) const;
  void review_tail();
  void drop_tail();
  void review_bond();
  void enter(State state);
  void ask_to_quit(Quitting& quitting);
  void choose_home();
  void order_revived();
  void order_tail_revived();
  void order_reread();
  void order_new_copy();
  void order_view(const Record& record);
  void order_unassign();

  const LocalMap& map_;
  const Timing& timing_;
  Timers& timers_;
  Random& random_;
  Outbox& outbox_;
  Learner& learner_;
  EventLog& log_;
  Orders& orders_;
  const Proposer& proposer_;
  std::optional<replication::Status> status_;
  std::optional<ShardId> wanted_shard_;
  bool reassigned_ = false;
  Version least_version_;
  Tenure reviving_;
  MoveId withdrawn_;
  // The shard whose primary may yet admit this node. It keeps that shard's data until the primary releases
  // it.
  std::optional<ShardId> bound_;
  State state_;
  Revision revision_;
  bool stale_ = true;
  bool founding_ = false;
  bool may_rebuild_ = false;
  std::optional<replication::View> view_;  // The last sent.
  replication::Revived revived_;           // Likewise.
  std::pair<CopyId, std::vector<replication::Revival>>
      tail_revived_;  // The tail, and the last recovery that it has been told of.
  bool discarded_ = false;
  CopyId reread_;  // The last that was told to.
  CopyId ended_;   // Likewise.
  CopyId dropped_tail_;
};

}  // namespace quorate::cluster
