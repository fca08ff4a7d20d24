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
  void add(replication::Pause pause) { orders_.emplace_back(pause); }
  void add(replication::Resume resume) { orders_.emplace_back(resume); }
  void add(replication::Reread reread) { orders_.emplace_back(reread); }
  std::vector<replication::Order> take() { return std::exchange(orders_, {}); }

 private:
  std::vector<replication::Order> orders_;
  Epoch viewed_;  // Of the last View. Zero after an Unassign.
};

}  // namespace quorate::cluster
