// The part of a Budget that pays for clients' receive buffers to grow. The kernel fills those with no help
// from the process, so their whole size counts from the moment that they have it.
#pragma once

#include <functional>

#include "memory/budget.h"

namespace quorate::memory {

// What each connection starts with. ClientRoom pays for that much.
inline constexpr std::size_t kFirstReceiveBuffer = 16 << 10;

// It sets no limit until it draws on a budget, and must not move after that.
class ReceivePool {
 public:
  // A buffer cannot shrink, so the pool leaves data the room that it may still need, which `kept` gives.
  void draw_on(Budget& budget, std::function<std::size_t()> kept);

  // The most by which one buffer may grow now. It is a share, so that something is left for the next.
  std::size_t offer() const { return (limit_ - std::min(limit_, held_)) / kShares; }
  bool is_half_gone() const { return held_ > limit_ / 2; }
  void take(std::size_t bytes) { held_ += bytes; }
  void give_back(std::size_t bytes) { held_ -= bytes; }

 private:
  static constexpr std::size_t kShares = 16;

  std::size_t limit_ = Budget::kUnlimited;
  std::size_t held_ = 0;
};

}  // namespace quorate::memory
