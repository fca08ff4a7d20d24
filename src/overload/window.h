// How many requests a gateway keeps at a node that has fallen behind. It is enough to keep the node busy, so
// the rest of the queue can stay in the gateway, where clients take turns.
//
// It goes by the node's word for how long requests waited there. A reply's delay alone would not tell a queue
// from a slow disk or a distant replica, and those need more requests in flight, not fewer.
#pragma once

#include <algorithm>
#include <cstddef>

#include "base/time.h"

namespace quorate::overload {

// A node tells a gateway of a longer wait.
inline constexpr Duration kHarmlessWait = 4ms;

class Window {
 public:
  explicit Window(std::size_t in_flight) : size_(std::max(static_cast<double>(in_flight), kSmallest)) {}

  bool has_room(std::size_t in_flight) const { return static_cast<double>(in_flight) < size_; }
  // A client's turn may go beyond the window, but not far. Its length is reckoned from the client's last
  // requests, and the next ones may cost a thousand times as much.
  bool is_overfull(std::size_t in_flight) const {
    return static_cast<double>(in_flight) >= 2 * size_ + kShortPipeline;
  }
  // A request that was sent behind `ahead` others has waited this long for its turn, out of `latency` in all.
  // The wait may be as long as the rest, since replies come in batches.
  void note_wait(std::size_t ahead, Duration waited, Duration latency) {
    latency = std::max({latency, waited, 1us});
    const double share = 1.0 * (2 * (latency - waited) + kHarmlessWait) / latency;
    if (share < 1) size_ = std::clamp(static_cast<double>(ahead) * share, kSmallest, size_);
  }
  // For each reply while clients wait for room. It grows by an eighth in each round trip.
  void widen() { size_ += 1.0 / 8; }
  // For each reply while requests queue for the link itself, where the node cannot see them.
  void narrow(std::size_t in_flight) { size_ = std::clamp(static_cast<double>(in_flight), kSmallest, size_); }

 private:
  static constexpr double kSmallest = 2;
  static constexpr double kShortPipeline = 8;

  double size_;
};

// What one client's requests have lately cost their node, on average.
class RequestCost {
 public:
  using Nanos = std::chrono::nanoseconds;

  Nanos mean() const { return mean_; }
  void add(Nanos cost) {
    count_ = std::min(count_ + 1, kRemembered);
    mean_ += (cost - mean_) / count_;
  }
  void add_to_last(Nanos cost) { mean_ += cost / count_; }

 private:
  static constexpr int kRemembered = 32;

  Nanos mean_{};
  int count_ = 0;
};

}  // namespace quorate::overload
