// Spreads the FAILs that this node declares and the records that it has chosen, once and in as few broadcasts
// as it can. Gossip repairs what they miss.
#pragma once

#include "cluster/context.h"

namespace quorate::cluster {

class Announcer {
 public:
  explicit Announcer(Context& context) : context_(context) {}

  void failed(const NodeEntry& entry);
  // Of this node's shard. Call it before learning the record, so that a copy that it drops hears too.
  void chosen(const Record& record);
  void turn();

 private:
  void announce(Reach reach);

  Context& context_;
  News unannounced_;
  Instant announce_at_ = kNever;
};

}  // namespace quorate::cluster
