// Works out which shard this node should hold, and keeps its copy's View of that shard up to date.
//
// No copy may ever be named by two shards' records. So a node stays where it is while a claim of its own may
// yet be chosen.
#pragma once

#include <optional>

#include "cluster/context.h"
#include "cluster/paxos/proposer.h"

namespace quorate::cluster {

class Assignment {
 public:
  Assignment(Context& context, const Proposer& proposer) : context_(context), proposer_(proposer) {}

  void on_status(const replication::Status& status);
  void on(const Sender& from, const Assign& assign);
  void on(const Sender& from, const MayRebuild&);
  void on(const Sender& from, const Revive& revive);
  void on(const Sender& from, const Released& released);
  void turn();

  // This node has been told to start its shard, and holds no data that would stand in the way.
  bool founding() const { return founding_ && context_.home && !holds_other_data(); }

 private:
  bool holds_other_data() const {
    return context_.local.status->shard && context_.local.status->shard != context_.home;
  }
  const Record* naming_record() const;
  bool must_empty() const;
  bool still_bound();
  void ask_to_quit();
  void choose_home();
  void order_view(const Record& record);
  void order_unassign();

  Context& context_;
  const Proposer& proposer_;
  Tenure reviving_;
  // The shard whose primary may yet admit this node. It keeps that shard's data until the primary releases
  // it.
  std::optional<ShardId> bound_;
  std::uint64_t quit_nonce_ = 0;  // Zero unless it is asking to be released.
  Backoff quit_timer_;
  Revision revision_;
  bool stale_ = true;
  bool founding_ = false;
  bool may_rebuild_ = false;
  std::optional<replication::View> view_;  // The last sent.
  bool discarded_ = false;
};

}  // namespace quorate::cluster
