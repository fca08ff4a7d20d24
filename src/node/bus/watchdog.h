// Tells the bus thread whether the data thread is stuck.
#pragma once

#include <atomic>
#include <ctime>

#include "base/time.h"

namespace quorate::node {

// A thread that computes through one long command is busy and not stuck, up to a limit.
class Watchdog {
 public:
  static constexpr int kTimeoutsWhileBusy = 12;

  // Made on the data thread, which then calls beat() several times in each timeout.
  explicit Watchdog(Duration timeout);
  void beat(Instant now) { last_beat_.store(now, std::memory_order_relaxed); }

  // For the bus thread.
  struct Reading {
    bool stuck;
    Instant check_again_at;
  };
  Reading check(Instant now);

 private:
  const Duration timeout_;
  clockid_t processor_clock_{};
  std::atomic<Instant> last_beat_;
  Instant sampled_at_{};
  Duration processor_time_{};
  Instant last_computed_{};
};

}  // namespace quorate::node
