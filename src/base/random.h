// A small seeded generator (SplitMix64) whose draws are the same with every standard library.
#pragma once

#include <cstdint>

#include "base/time.h"

namespace quorate {

class Random {
 public:
  using result_type = std::uint64_t;

  explicit Random(std::uint64_t seed) : state_(seed) {}

  std::uint64_t operator()() {
    std::uint64_t mixed = state_ += 0x9e3779b97f4a7c15;
    mixed = (mixed ^ (mixed >> 30)) * 0xbf58476d1ce4e5b9;
    mixed = (mixed ^ (mixed >> 27)) * 0x94d049bb133111eb;
    return mixed ^ (mixed >> 31);
  }
  static constexpr std::uint64_t min() { return 0; }
  static constexpr std::uint64_t max() { return UINT64_MAX; }

  std::uint64_t below(std::uint64_t bound) { return (static_cast<__uint128_t>((*this)()) * bound) >> 64; }
  double fraction() { return static_cast<double>((*this)() >> 11) * 0x1p-53; }
  bool chance(double probability) { return fraction() < probability; }
  Duration between(Duration low, Duration high) { return low + Duration(below((high - low).count() + 1)); }
  std::uint64_t nonzero() { return (*this)() | 1; }

 private:
  std::uint64_t state_;
};

}  // namespace quorate
