// The machine's clocks.
#pragma once

#include <chrono>
#include <cstdint>

#include <ctime>
#include "base/time.h"

namespace quorate::os {

inline Instant now() { return std::chrono::time_point_cast<Duration>(std::chrono::steady_clock::now()); }

// How long the calling thread has run. It stands still while the thread waits or is stopped.
inline Duration thread_processor_time() {
  timespec time{};
  ::clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec / 1000);
}

// Since the machine booted. It never steps, and unlike now() it counts a suspension.
inline Duration uptime() {
  timespec time{};
  ::clock_gettime(CLOCK_BOOTTIME, &time);
  return std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec / 1000);
}

// Wall time, for expiry and for people. It can step either way.
inline std::int64_t unix_micros() {
  return std::chrono::duration_cast<Duration>(std::chrono::system_clock::now().time_since_epoch()).count();
}

}  // namespace quorate::os
