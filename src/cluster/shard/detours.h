// Two copies stay in sync though no datagram passes between them. Some voter reaches both, or one is FAIL. So
// a message between them is repeated by way of each voter in turn.
#pragma once

#include "cluster/state/roll.h"

namespace quorate::cluster {

class Detours {
 public:
  const NodeId& next(const Roll& roll) { return roll.seats[taken_++ % roll.seats.size()].node; }

 private:
  std::size_t taken_ = 0;
};

}  // namespace quorate::cluster
