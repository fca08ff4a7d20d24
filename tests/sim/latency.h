// A steady stream of writes to one slot, and how long each waited for its answer.
#pragma once

#include <memory>
#include <vector>

#include "sim/world.h"

namespace quorate::sim {

// Each write goes to the primary of the newest record. One that is refused, left in doubt or stuck at an old
// primary is sent again, and its wait goes on.
class LatencyMeter {
 public:
  // It writes until it is stopped or destroyed.
  LatencyMeter(World& world, Slot slot);
  void stop() { state_.reset(); }

  // Of the writes that came in that time. One that still waits counts with its wait so far.
  Duration percentile(unsigned percent, Instant from, Instant until) const;
  // Runs the world for that long, and measures it.
  Duration p99_over(Duration span);

 private:
  struct Write {
    Instant came;
    Instant answered = kNever;
    NodeNumber at = kNobody;
  };
  struct State {
    World& world;
    Slot slot;
    std::vector<Write> writes;
    std::size_t oldest_open = 0;
  };

  static void tick(const std::weak_ptr<State>& weak);

  std::shared_ptr<State> state_;
};

}  // namespace quorate::sim
