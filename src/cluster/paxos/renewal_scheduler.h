// Decides when this node should drive a renewal: when the roll's seats are not the wanted ones, or another
// driver has left this voter sealed, and the seats before it have had their turns.
#pragma once

#include <optional>
#include <vector>

#include "cluster/detection/detector.h"
#include "cluster/paxos/acceptor_store.h"
#include "cluster/runtime/timers.h"
#include "cluster/state/local_map.h"
#include "cluster/timing.h"

namespace quorate::cluster {

class RenewalScheduler {
 public:
  RenewalScheduler(const LocalMap& map, const Timing& timing, Timers& timers, const AcceptorStore& store,
                   const Detector& detector)
      : map_(map), timing_(timing), timers_(timers), store_(store), detector_(detector) {}

  // The wanted seats, once it is this node's turn. Call it while the node is not driving.
  std::optional<std::vector<Seat>> poll();
  // Lets `time` pass, and then the turns of the earlier ranks.
  void give_way(Duration time);
  bool waits_for_ballots();  // Shards have some to hold, and the renewal has not yet waited too long.
  bool waits_for_elections() { return waits_for_ballots() && elections_seen_; }
  // An election goes at the pace of the voters that it needs, however quick this node's own disk is.
  void allow_for(Duration election_time) { slowest_election_ = std::max(slowest_election_, election_time); }
  void forget_need() {
    needed_since_ = ripe_since_ = kNever;
    slowest_election_ = {};
  }

 private:
  bool elections_pending() const;
  bool driver_is_lost() const;
  std::size_t rank() const;
  Duration pace() const;  // Between looks at a changing map.
  Duration stagger() const;
  std::optional<std::vector<Seat>> look();

  const LocalMap& map_;
  const Timing& timing_;
  Timers& timers_;
  const AcceptorStore& store_;
  const Detector& detector_;
  Revision revision_;
  Instant look_at_ = kNever;
  Instant needed_since_ = kNever;
  Instant ripe_since_ = kNever;  // Needed, and with no election left to wait for.
  bool elections_seen_ = false;  // At the last look.
  Instant elections_since_{};
  Duration slowest_election_{};
  Instant current_since_ = kNever;  // The roll has had the wanted seats.
  std::vector<Seat> last_wanted_;   // When a need last began.
  unsigned recurrences_ = 0;
};

}  // namespace quorate::cluster
