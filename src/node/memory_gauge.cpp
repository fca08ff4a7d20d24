#include "node/memory_gauge.h"

#include <algorithm>

#include "node/memory_limits.h"

namespace quorate::node {
namespace {

constexpr Duration kGaugeEvery = 1s;
constexpr Duration kGaugeWhileShortEvery = 100ms;
// The machine's other nodes may be growing into the same room, so each takes a small part between
// measurements.
constexpr std::int64_t kPartsOfTheRoom = 64;
constexpr std::int64_t kLeastGrowth = 256 << 10;

}  // namespace

bool MemoryGauge::measure(std::uint64_t data_bytes, Instant now) {
  if (now < measure_at_ && data_bytes < measure_at_bytes_) return false;
  room_ = memory_room();
  measure_at_ = now + (room_ <= 0 ? kGaugeWhileShortEvery : kGaugeEvery);
  measure_at_bytes_ = data_bytes + std::max(room_ / kPartsOfTheRoom, kLeastGrowth);
  return true;
}

}  // namespace quorate::node
