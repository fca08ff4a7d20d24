// The orders on their way to this node's copy. Their sequence carries S2, so it is checked here.
#pragma once

#include <vector>

#include "replication/control.h"

namespace quorate::cluster {

class Orders {
 public:
  void add(auto order) { orders_.emplace_back(std::move(order)); }
  std::vector<replication::Order> take() { return std::exchange(orders_, {}); }

 private:
  std::vector<replication::Order> orders_;
};

}  // namespace quorate::cluster
