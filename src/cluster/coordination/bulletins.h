// Gathers the news that nodes hand to this one as their coordinator into Bulletins, and reads those of
// others.
#pragma once

#include <algorithm>

#include "cluster/coordination/precincts.h"
#include "cluster/gossip/gossip.h"

namespace quorate::cluster {

class Bulletins {
 public:
  Bulletins(const LocalMap& map, const Timing& timing, Timers& timers, Outbox& outbox, Learner& learner,
            Gossip& gossip)
      : map_(map), timing_(timing), timers_(timers), outbox_(outbox), learner_(learner), gossip_(gossip) {}

  void add(const News& news, bool urgent);  // It is learned too.
  // A slow network gets fewer and larger bulletins, as it does rounds.
  Instant due(Duration round_trip) const {
    return std::max<Instant>(due_, sent_at_ + std::min(round_trip, timing_.round_gap_longest));
  }
  void send(const Suspects& suspects);

  void on(const Sender& from, const Bulletin& bulletin);

 private:
  void pass_on(Bulletin bulletin);

  const LocalMap& map_;
  const Timing& timing_;
  Timers& timers_;
  Outbox& outbox_;
  Learner& learner_;
  Gossip& gossip_;
  Bulletin unsent_;
  Instant due_ = kNever;
  Instant sent_at_{};
};

}  // namespace quorate::cluster
