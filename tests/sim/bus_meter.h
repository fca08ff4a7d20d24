// Watches the bytes that each node puts on the bus in any one second.
#pragma once

#include <deque>

#include "sim/world.h"

namespace quorate::sim {

// The world must not run once this is gone.
class BusMeter {
 public:
  explicit BusMeter(World& world) : world_(world) { sample(); }

  // The busiest node's bytes in its busiest second.
  std::uint64_t peak() const { return peak_; }

 private:
  static constexpr std::size_t kSamplesPerSecond = 10;

  void sample() {
    auto& totals = samples_.emplace_back();
    for (NodeNumber node = 0; node < world_.size(); ++node) {
      totals.push_back(world_.bus_bytes_sent(node));
      peak_ = std::max(peak_, totals[node] - samples_.front()[node]);
    }
    if (samples_.size() > kSamplesPerSecond) samples_.pop_front();
    world_.stage.after(Duration(1s) / kSamplesPerSecond, [this] { sample(); });
  }

  World& world_;
  std::deque<std::vector<std::uint64_t>> samples_;
  std::uint64_t peak_ = 0;
};

}  // namespace quorate::sim
