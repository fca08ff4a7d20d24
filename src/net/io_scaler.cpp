#include "net/io_scaler.h"

#include <unistd.h>

#include <algorithm>
#include <cmath>
#include <utility>

namespace quorate::net {
namespace {

constexpr Duration kScaleEvery = 100ms;
constexpr Duration kKeepSpareThreads = 1s;
constexpr double kSaturatedLoop = 0.85;
// Replies come in bursts, and wait for their thread before it is saturated.
constexpr double kBusyThread = 0.8;
constexpr double kEasyThread = 0.6;
// Work that takes this much with threads fits the loop alone, which needs no wake-ups and fills its batches.
constexpr double kFitsLoop = 1.1;

// A saturated thread on a crowded machine gets less than a processor. But there an idle one waits too.
double processors_needed(os::ThreadTimes before, os::ThreadTimes after, Duration time) {
  const Duration ran = after.running - before.running;
  return 1.0 * (ran + std::min(ran, after.queued - before.queued)) / time;
}

}  // namespace

unsigned io_threads_wanted(unsigned count, ProcessorUse use) {
  const unsigned room = count + static_cast<unsigned>(use.idle);
  // A single thread would be nearly as busy as the loop is.
  if (count == 0) return use.loop >= kSaturatedLoop ? std::min(2U, room) : 0;
  if (use.loop + use.io_threads < kFitsLoop) return 0;
  const auto at_ease = static_cast<unsigned>(std::ceil(use.io_threads / kEasyThread));
  return std::min(at_ease, use.io_threads > kBusyThread * count ? room : count);
}

Instant IoScaler::tick(Instant now, unsigned most) {
  if (now >= measured_at_ + kScaleEvery) {
    const os::ThreadTimes loop = os::thread_times(::gettid());
    os::ThreadTimes io;
    for (const int id : threads_.ids()) {
      const os::ThreadTimes times = os::thread_times(id);
      io = {io.running + times.running, io.queued + times.queued};
    }
    const Duration idle = os::idle_time();
    const Duration time = now - std::exchange(measured_at_, now);
    const unsigned wanted = io_threads_wanted(
        threads_.count(), {processors_needed(std::exchange(loop_, loop), loop, time),
                           processors_needed(std::exchange(io_, io), io, time),
                           std::max(1.0 * (idle - std::exchange(idle_, idle)) / time, 0.0)});
    if (wanted >= threads_.count()) needed_at_ = now;
    const unsigned kept = now < needed_at_ + kKeepSpareThreads ? threads_.count() : 0;
    threads_.set_count(std::min(std::max(wanted, kept), most));
  }
  return threads_.count() == 0 ? kNever : measured_at_ + kScaleEvery;
}

}  // namespace quorate::net
