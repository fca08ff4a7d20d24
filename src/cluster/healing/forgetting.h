// Takes nodes that are gone for good out of the cluster.
#pragma once

#include <string_view>

#include "cluster/context.h"

namespace quorate::cluster {

// Tells every node. `why` continues the log's line "forgot NODE".
void forget(Context& context, const NodeEntry& node, std::string_view why);

// Forgets the failed nodes whose address this one has. Only the owner knows that at first hand: to any other
// node, with old news of the two, either may look like the live one. While a record still names such a node,
// this one shows itself to the other copies, which may be waiting to hear what became of it (S14).
class AddressReclaimer {
 public:
  explicit AddressReclaimer(Context& context) : context_(context) {}

  void turn();

 private:
  Context& context_;
  PacedRevision revision_;
  Instant look_at_ = kNever;
};

}  // namespace quorate::cluster
