// The cluster's time: the median of its hosts' wall clocks. Whatever changes data or answers by the time of
// day reads it here, so that one machine's wrong clock does neither.
#pragma once

#include <algorithm>
#include <atomic>
#include <cstdint>
#include <optional>

#include "os/clock.h"

namespace quorate::os {
namespace cluster_time_detail {

inline constexpr std::int64_t kUnknown = INT64_MIN;
inline std::atomic<std::int64_t> offset_us = kUnknown;
inline std::atomic<bool> known = true;
inline std::atomic<std::int64_t> earliest_us = kUnknown;
inline std::atomic<std::int64_t> latest_us = kUnknown;

}  // namespace cluster_time_detail

// The cluster's time less the monotonic clock, so a step of this machine's wall clock does not move it.
inline void set_cluster_offset(Duration offset, bool known) {
  cluster_time_detail::offset_us = offset.count();
  cluster_time_detail::known = known;
}

// The same offset is known to lie between these.
inline void set_cluster_bounds(Duration earliest, Duration latest) {
  cluster_time_detail::earliest_us = earliest.count();
  cluster_time_detail::latest_us = latest.count();
}

// False while the cluster's time rests on one unchecked clock. Ask before reading the time.
inline bool knows_cluster_time() { return cluster_time_detail::known.load(std::memory_order_acquire); }

// A clock that is near the median is steadier than a node's estimate of that, and one that is far from it has
// no say. Its say fades between the two, so that a clock that drifts causes no jump.
constexpr std::int64_t time_between(std::int64_t own_us, std::int64_t median_us) {
  constexpr std::int64_t kTrustedWithinMicros = 10'000;
  const std::int64_t error = own_us - median_us;
  const std::int64_t say = std::max<std::int64_t>(2 * kTrustedWithinMicros - std::max(error, -error), 0);
  return median_us + std::clamp(error, -say, say);
}

// In microseconds since 1970, on any thread. `now` must have just been read. It can step either way, but far
// only if most hosts' clocks do. A process that is no node gets its machine's clock.
inline std::int64_t cluster_micros(Instant now = os::now()) {
  const std::int64_t offset = cluster_time_detail::offset_us.load(std::memory_order_relaxed);
  if (offset == cluster_time_detail::kUnknown) return unix_micros();
  return time_between(unix_micros(), now.time_since_epoch().count() + offset);
}

// The wall clock less the monotonic one.
inline Duration wall_offset() {
  for (;;) {
    const Instant before = now();
    const Duration wall(unix_micros());
    if (now() - before < 1ms) return wall - before.time_since_epoch();
  }
}

// How far this machine's clock is ahead of the cluster's time.
inline Duration clock_error() {
  const std::int64_t offset = cluster_time_detail::offset_us;
  return offset == cluster_time_detail::kUnknown ? 0us : wall_offset() - Duration(offset);
}

// How much later and how much earlier the median of the hosts' clocks may be than cluster_micros() says.
struct TimeError {
  Duration later;
  Duration earlier;
};

inline std::optional<TimeError> cluster_time_error() {
  const std::int64_t latest = cluster_time_detail::latest_us, earliest = cluster_time_detail::earliest_us;
  if (latest == cluster_time_detail::kUnknown) return std::nullopt;
  const std::int64_t used = time_between(wall_offset().count(), cluster_time_detail::offset_us);
  return TimeError{std::max(Duration(latest - used), 0us), std::max(Duration(used - earliest), 0us)};
}

}  // namespace quorate::os
