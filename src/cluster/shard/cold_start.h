// What a copy that has run on through a cold renewal does about records that the voters may have forgotten
// (R5).
#pragma once

#include <map>

#include "cluster/runtime/timers.h"
#include "cluster/shard/detours.h"
#include "cluster/shard/orders.h"
#include "cluster/state/local_map.h"
#include "cluster/timing.h"
#include "cluster/transport/outbox.h"

namespace quorate::cluster {

class ColdStart {
 public:
  ColdStart(const LocalMap& map, const Timing& timing, Timers& timers, Outbox& outbox, Orders& orders)
      : map_(map), timing_(timing), timers_(timers), outbox_(outbox), orders_(orders) {}

  // As a replica: says that it knows of no later tenure.
  void tell_primary();

  // The rest is for a primary.
  void on(const Sender& from, const StandBy& stand_by);
  bool replicas_stand_by() const;  // As in WantedChanges.
  // It claimed a joiner in that epoch, and its record does not name that one. The joiner may have been
  // admitted, and have taken over, in records that the voters have since forgotten. This copy then ends.
  void end_if_forgettable(Epoch claimed);

 private:
  const LocalMap& map_;
  const Timing& timing_;
  Timers& timers_;
  Outbox& outbox_;
  Orders& orders_;
  Tenure heard_in_;
  std::map<CopyId, std::uint64_t>
      standing_by_;  // In that tenure: under which roll each replica last said so.
  Tenure ended_;     // In which this copy was told to start anew.
  Instant next_word_{};
  Detours detours_;
};

}  // namespace quorate::cluster
