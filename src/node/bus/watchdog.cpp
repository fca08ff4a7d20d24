#include "node/bus/watchdog.h"

#include <pthread.h>

#include <algorithm>
#include <utility>

#include "os/clock.h"

namespace quorate::node {
namespace {

constexpr Duration kCheckEvery = 10ms;

}  // namespace

Watchdog::Watchdog(Duration timeout) : timeout_(timeout), last_beat_(os::now()) {
  ::pthread_getcpuclockid(::pthread_self(), &processor_clock_);
}

Watchdog::Reading Watchdog::check(Instant now) {
  const Instant beat = last_beat_.load(std::memory_order_relaxed);
  if (now < beat + timeout_ / 2) return {false, beat + timeout_ / 2};
  timespec used{};
  ::clock_gettime(processor_clock_, &used);
  const Duration time = std::chrono::seconds(used.tv_sec) + Duration(used.tv_nsec / 1000);
  const bool advanced = std::exchange(processor_time_, time) != time;
  if (std::exchange(sampled_at_, now) > beat && advanced) last_computed_ = now;
  return {now >= std::min(std::max(beat, last_computed_) + timeout_, beat + kTimeoutsWhileBusy * timeout_),
          now + kCheckEvery};
}

}  // namespace quorate::node
