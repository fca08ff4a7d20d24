// One node's case against one run: it asks the voters to check, and counts their reports.
//
// A check costs packets in proportion to the roll, and lost packets cause checks. So on a large roll a
// doubtful suspicion must first convince a small sample.
#pragma once

#include "cluster/runtime/timers.h"
#include "cluster/state/local_map.h"
#include "cluster/timing.h"
#include "cluster/transport/canvass.h"
#include "cluster/transport/outbox.h"

namespace quorate::cluster {

class Suspicion {
 public:
  struct Grounds {
    bool shard_peer = false;
    bool in_sync = false;  // It is still in the record, so clients may be waiting.
    bool refused = false;  // Otherwise it is silent.
    bool rack = false;     // So is the rest of its rack.
    bool wary = false;     // Alarms have lately proved false.
  };

  Suspicion(const LocalMap& map, const Timing& timing, Timers& timers, Random& random, Outbox& outbox,
            const NodeEntry& suspect)
      : map_(map), timing_(timing), timers_(timers), random_(random), outbox_(outbox), suspect_(suspect) {}

  void review(Grounds grounds);
  void ask(const std::optional<Prepare>& prepare);  // If that is due.
  // Each returns the reports once they are a majority.
  const Tally* count(const NodeId& reporter);
  const Tally* count(const Sender& from, const Ruling& ruling);
  bool asks_whole_roll() const { return !sampling_ && !(canvass_.unfired() && needs_sample()); }

 private:
  bool needs_sample() const;

  void start_asking();

  const LocalMap& map_;
  const Timing& timing_;
  Timers& timers_;
  Random& random_;
  Outbox& outbox_;
  const NodeEntry& suspect_;
  Grounds grounds_;
  std::uint64_t roll_ = 0;
  Instant since_;
  Tally reports_;
  Canvass canvass_{map_, timing_, timers_, outbox_};
  bool sampling_ = false;
  bool handed_over_ = false;  // To a coordinator, on these grounds and under this roll.
};

}  // namespace quorate::cluster
