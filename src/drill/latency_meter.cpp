#include "drill/latency_meter.h"

#include <algorithm>

#include "drill/lane.h"
#include "os/clock.h"

namespace quorate::drill {
namespace {

constexpr Duration kArriveEvery = 1ms;
constexpr Duration kPatience = 2s;
// Some values fill several packets, so that a path that drops large ones shows.
constexpr std::size_t kLargeEvery = 20;
constexpr std::size_t kSmallBytes = 100;
constexpr std::size_t kLargeBytes = 4000;

}  // namespace

LatencyMeter::LatencyMeter(std::vector<Address> seeds, const client::Access& access, Slot slot)
    : client_(std::move(seeds), access, kPatience),
      slot_(slot),
      start_(os::now()),
      thread_([this](const std::stop_token& stop) { run(stop); }) {}

// One write stands for all who arrived while the last was out, and each counts its own wait.
void LatencyMeter::run(const std::stop_token& stop) {
  const std::string key = Lane(slot_, {}, "latency", {}).prefix();
  for (std::size_t writes = 0; !stop.stop_requested(); ++writes) {
    std::this_thread::sleep_until(start_ + kArriveEvery * latencies_.size());
    const Instant sent = os::now();
    const std::string value(writes % kLargeEvery == 0 ? kLargeBytes : kSmallBytes, 'x');
    try {
      if (client_.call(slot_, {"SET", key, value}).is_error()) continue;
    } catch (const client::Error&) {
      std::this_thread::sleep_for(kArriveEvery);
      continue;
    }
    const Instant answered = os::now();
    const std::lock_guard lock(mutex_);
    for (Instant arrival; (arrival = start_ + kArriveEvery * latencies_.size()) <= sent;)
      latencies_.push_back(answered - arrival);
  }
}

LatencyMeter::Figures LatencyMeter::between(Instant from, Instant until) const {
  std::vector<Duration> sorted;
  const std::lock_guard lock(mutex_);
  const Instant now = os::now();
  for (auto i = (from - start_) / kArriveEvery; i < (until - start_) / kArriveEvery; ++i)
    sorted.push_back(i < std::ssize(latencies_) ? latencies_[i] : now - (start_ + kArriveEvery * i));
  if (sorted.empty()) return {};
  std::ranges::sort(sorted);
  return {sorted[sorted.size() * 99 / 100], sorted.back()};
}

}  // namespace quorate::drill
