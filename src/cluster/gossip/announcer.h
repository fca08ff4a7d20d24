// Spreads the FAILs that this node declares and the records that it has chosen, once and in as few broadcasts
// as it can. Gossip repairs what they miss.
#pragma once

#include "cluster/runtime/timers.h"
#include "cluster/state/local_map.h"
#include "cluster/timing.h"
#include "cluster/transport/petitioner.h"

namespace quorate::cluster {

class Announcer {
 public:
  Announcer(const LocalMap& map, const Timing& timing, Timers& timers, Outbox& outbox)
      : map_(map), timing_(timing), timers_(timers), outbox_(outbox) {}

  void failed(const NodeEntry& entry);
  // Of this node's shard. Call it before learning the record, so that a copy that it drops hears too.
  void chosen(const Record& record);
  void own_entry_changed();  // In a way that is not pressing.
  void on(const Sender& from, const Ruling& ruling);
  void turn();

 private:
  void announce(Reach reach, bool urgent);
  void spread(const News& news, Reach reach, bool urgent);

  const LocalMap& map_;
  const Timing& timing_;
  Timers& timers_;
  Outbox& outbox_;
  News unannounced_;
  Instant announce_at_ = kNever;
  Petitioner petitioner_{map_, timing_, timers_, outbox_};
  News handed_over_;  // The coordinator has not yet said that it has these.
  bool urgent_ = false;
};

}  // namespace quorate::cluster
