// The machine's clocks.
#pragma once

#include <chrono>
#include <cstdint>

#include "base/time.h"

namespace quorate::os {

inline Instant now() { return std::chrono::time_point_cast<Duration>(std::chrono::steady_clock::now()); }

// Wall time, for expiry and for people. It can step either way.
inline std::int64_t unix_micros() {
  return std::chrono::duration_cast<Duration>(std::chrono::system_clock::now().time_since_epoch()).count();
}

}  // namespace quorate::os
