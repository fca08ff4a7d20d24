// The one Pause that the agent may have on its copy: to mark the log before claiming to be alone (S14), or to
// drain a primary for a planned hand-over.
#pragma once

#include <optional>

#include "cluster/runtime/timers.h"
#include "cluster/shard/orders.h"
#include "cluster/state/local_map.h"
#include "cluster/timing.h"
#include "cluster/transport/outbox.h"

namespace quorate::cluster {

class Pauses {
 public:
  Pauses(const LocalMap& map, const Timing& timing, Timers& timers, Random& random, Outbox& outbox,
         Orders& orders)
      : map_(map), timing_(timing), timers_(timers), random_(random), outbox_(outbox), orders_(orders) {}

  // Asks for the mark if that has not been done. Returns its id once it is synced.
  replication::PauseId mark_alone();
  // These two, once it is.
  Position shown() const { return pause_->shown; }
  std::optional<Offset> anchor() const { return pause_->anchor; }
  // Starts to drain for this candidate, or tells it that the drain is done. Another candidate is ignored
  // meanwhile.
  void yield_to(const NodeId& candidate, const Record& record);
  void on(const replication::Paused& paused);

  // `in_use`: a claim may still name the mark.
  void review(const Record* record, bool in_use);
  bool yielding() const { return pause_ && pause_->kind == replication::Pause::Kind::kHandOver; }
  // The candidate was told, and has not taken over. Only a later chosen record can end the pause now.
  bool yield_overdue() const { return yielding() && pause_->paused && timers_.reached(pause_->deadline); }

 private:
  struct Active {
    replication::Pause::Kind kind;
    replication::PauseId id;
    Epoch epoch;
    Tenure tenure;
    NodeId candidate;
    Instant deadline;
    bool paused = false;
    Position shown;
    std::optional<Offset> anchor;
  };

  void begin(replication::Pause::Kind kind, const NodeId& candidate);

  const LocalMap& map_;
  const Timing& timing_;
  Timers& timers_;
  Random& random_;
  Outbox& outbox_;
  Orders& orders_;
  std::optional<Active> pause_;
};

}  // namespace quorate::cluster
