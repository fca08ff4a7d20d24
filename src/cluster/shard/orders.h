// The orders on their way to this node's copy. Their sequence carries S2, so it is checked here.
#pragma once

#include <utility>
#include <vector>

#include "replication/control.h"

namespace quorate::cluster {

class Orders {
 public:
  void add(replication::View view);
  void add(replication::Unassign unassign);
  void add(replication::Settled settled);
  void add(replication::Revived revived) { orders_.emplace_back(std::move(revived)); }
  void add(replication::TailRevived revived) { orders_.emplace_back(std::move(revived)); }
  void add(replication::Pause pause) { orders_.emplace_back(pause); }
  void add(replication::Confirmed confirmed) { orders_.emplace_back(confirmed); }
  void add(replication::Resume resume) { orders_.emplace_back(resume); }
  void add(replication::Reread reread) { orders_.emplace_back(reread); }
  void add(replication::StartAnew anew) { orders_.emplace_back(anew); }
  void add(replication::DropTail drop) { orders_.emplace_back(drop); }
  void add(replication::Reached reached) { orders_.emplace_back(reached); }
  std::vector<replication::Order> take() { return std::exchange(orders_, {}); }

  void on_status(const replication::Status& status);
  // The shard's primary may take this copy for its follower, but an order that the copy obeys now, or has yet
  // to obey, could make it give up that shard's data (S17).
  bool may_desert(ShardId shard) const;

 private:
  // What a View or an Unassign asks of the copy's data.
  struct Placement {
    std::optional<ShardId> follow;
    bool discard = false;
    std::uint64_t number = 0;  // Counted as in Status::obeyed.
  };

  CopyId copy_;
  std::vector<Placement> placements_;  // All that this copy has been given.
  std::uint64_t placed_ = 0;
  std::uint64_t obeyed_ = 0;
  std::vector<replication::Order> orders_;
  Epoch viewed_;  // Of the last View. Zero after an Unassign.
};

}  // namespace quorate::cluster
