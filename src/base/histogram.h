// Durations, counted by their order of magnitude.
#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cstdint>

#include "base/time.h"

namespace quorate {

// Bucket i counts durations of at most 2^i microseconds that fit no earlier bucket. The last has no bound.
struct Histogram {
  static constexpr std::size_t kBuckets = 26;
  static constexpr Duration bound(std::size_t bucket) { return Duration(std::int64_t{1} << bucket); }

  void add(Duration duration, std::uint64_t times = 1) {
    const auto micros = static_cast<std::uint64_t>(std::max(duration, Duration::zero()).count());
    buckets[std::min<std::size_t>(std::bit_width(micros - (micros != 0)), kBuckets - 1)] += times;
    total_micros += micros * times;
  }
  std::uint64_t count() const;
  // The bound of the bucket that holds this fraction of the durations.
  Duration quantile(double fraction) const;

  std::array<std::uint64_t, kBuckets> buckets{};
  std::uint64_t total_micros = 0;
};

}  // namespace quorate
