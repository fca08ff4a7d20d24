// Takes nodes that are gone for good out of the cluster.
#pragma once

#include <string_view>

#include "cluster/context.h"

namespace quorate::cluster {

// Tells every node. `why` continues the log's line "forgot NODE".
void forget(Context& context, const NodeEntry& node, std::string_view why);

// Forgets the failed nodes whose address this one has. Only the owner knows that at first hand: to any other
// node, with old news of the two, either may look like the live one.
class Occupant {
 public:
  explicit Occupant(Context& context) : context_(context) {}

  void turn();

 private:
  Context& context_;
  PacedRevision revision_;
};

}  // namespace quorate::cluster
