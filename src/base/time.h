// Monotonic time as a plain value. State machines are told the time; only os/clock.h reads it.
#pragma once

#include <chrono>

namespace quorate {

using Duration = std::chrono::microseconds;
using Instant = std::chrono::time_point<std::chrono::steady_clock, Duration>;
inline constexpr Instant kNever = Instant::max();

using namespace std::chrono_literals;  // NOLINT(google-global-names-in-headers)

constexpr long long to_millis(Duration duration) { return duration.count() / 1000; }

}  // namespace quorate
