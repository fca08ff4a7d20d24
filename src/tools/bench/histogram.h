// Latencies, counted in buckets that are at most 1.6% wide.
#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cmath>
#include <cstdint>

#include "base/time.h"

namespace quorate::tools::bench {

class Histogram {
 public:
  void add(Duration latency) {
    const auto micros = static_cast<std::uint32_t>(std::clamp<std::int64_t>(latency.count(), 0, UINT32_MAX));
    const unsigned shift = std::bit_width(micros / (2 * kSteps));
    ++buckets_[shift * kSteps + (micros >> shift)];
    ++count_;
    max_ = std::max(max_, latency);
  }

  Histogram& operator+=(const Histogram& other) {
    for (std::size_t bucket = 0; bucket < buckets_.size(); ++bucket)
      buckets_[bucket] += other.buckets_[bucket];
    count_ += other.count_;
    max_ = std::max(max_, other.max_);
    return *this;
  }

  // Visits each bucket that is not empty, in order, with its upper bound and its count.
  template <typename Visit>
  void for_each(Visit visit) const {
    for (std::size_t bucket = 0; bucket < buckets_.size(); ++bucket) {
      if (buckets_[bucket] == 0) continue;
      const std::size_t shift = std::max<std::size_t>(bucket / kSteps, 1) - 1;
      visit(std::min(max_, Duration(((bucket - shift * kSteps + 1) << shift) - 1)), buckets_[bucket]);
    }
  }

  Duration percentile(double percent) const {
    auto left = static_cast<std::int64_t>(std::ceil(static_cast<double>(count_) * percent / 100));
    Duration found{};
    for_each([&](Duration bound, std::uint64_t count) {
      if (left > 0) found = bound;
      left -= static_cast<std::int64_t>(count);
    });
    return found;
  }

  std::uint64_t count() const { return count_; }
  Duration max() const { return max_; }

 private:
  static constexpr unsigned kSteps = 64;  // For each doubling.

  std::array<std::uint64_t, 27 * kSteps> buckets_{};
  std::uint64_t count_ = 0;
  Duration max_{};
};

}  // namespace quorate::tools::bench
