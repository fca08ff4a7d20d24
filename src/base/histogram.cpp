#include "base/histogram.h"

#include <numeric>

namespace quorate {

std::uint64_t Histogram::count() const {
  return std::accumulate(buckets.begin(), buckets.end(), std::uint64_t{0});
}

Duration Histogram::quantile(double fraction) const {
  const double wanted = fraction * static_cast<double>(count());
  std::uint64_t seen = 0;
  for (std::size_t i = 0; i < kBuckets; ++i) {
    seen += buckets[i];
    if (static_cast<double>(seen) >= wanted) return bound(i);
  }
  return bound(kBuckets - 1);
}

}  // namespace quorate
