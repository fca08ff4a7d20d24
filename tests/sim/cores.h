// A limited number of cores, for which the threads of one or more hosts queue.
#pragma once

#include <deque>
#include <memory>

#include "sim/stage.h"

namespace quorate::sim {

// As measured in a large cluster, where a wake-up with one datagram in and one out costs 75 us.
inline constexpr Duration kCostOfWaking = 45us;
inline constexpr Duration kCostOfMessage = 15us;  // Of each that a thread takes or sends.

// It must outlive the simulation.
class Cores {
 public:
  // Runs at once when it gets a core, and returns how long it then keeps that core.
  using Work = std::function<Duration()>;

  Cores(Stage& stage, unsigned count) : stage_(stage), idle_(count) {}

  // Half of all work joins the end of the queue, and the rest any place, since Linux serves threads unevenly.
  // Favoured work waits for about a ninth of the queue, as a niceness of -10 makes it.
  void ask(Work work, bool favoured);
  // Starts busy loops, and returns what ends them.
  Task add_busy_loops(unsigned count);
  // Nothing gets a core for this long.
  void withhold(Duration length);

  struct Totals {
    std::uint64_t wake_ups = 0;
    Duration used{};
  };
  Totals take_totals() { return std::exchange(totals_, {}); }  // Since the last call.

 private:
  void loop(const std::shared_ptr<bool>& ended);
  void hand_out();

  Stage& stage_;
  unsigned idle_;
  std::deque<Work> queue_;
  Instant withheld_until_{};
  Totals totals_;
};

}  // namespace quorate::sim
