#include "sim/latency.h"

#include <algorithm>

namespace quorate::sim {
namespace {

constexpr Duration kWriteEvery = 2ms;
constexpr std::size_t kLargeEvery = 20;  // So that a path that drops large packets shows.
constexpr std::size_t kLargeBytes = 2000;

}  // namespace

LatencyMeter::LatencyMeter(World& world, Slot slot) : state_(std::make_shared<State>(State{world, slot})) {
  tick(state_);
}

void LatencyMeter::tick(const std::weak_ptr<State>& weak) {
  const std::shared_ptr<State> state = weak.lock();
  if (!state) return;
  auto& [world, slot, writes, oldest_open] = *state;
  world.stage.after(kWriteEvery, [weak] { tick(weak); });
  writes.push_back({world.stage.now()});
  while (writes[oldest_open].answered != kNever) ++oldest_open;
  const cluster::Record* owner = world.records.owner(slot);
  Process* primary = owner == nullptr ? nullptr : world.holder(owner->primary());
  if (primary == nullptr || !primary->data().replica().leading()) return;

  for (std::size_t i = oldest_open; i < writes.size(); ++i) {
    if (writes[i].answered != kNever || std::exchange(writes[i].at, primary->number()) == primary->number())
      continue;
    const auto reply = [weak, i](Outcome outcome) {
      const std::shared_ptr<State> alive = weak.lock();
      if (!alive) return;
      Write& write = alive->writes[i];
      write.at = kNobody;
      if (outcome == Outcome::kDone) write.answered = std::min(write.answered, alive->world.stage.now());
    };
    primary->submit(
        {.slot = slot, .write = true, .padding = i % kLargeEvery == 0 ? kLargeBytes : 0, .reply = reply});
  }
}

Duration LatencyMeter::percentile(unsigned percent, Instant from, Instant until) const {
  std::vector<Duration> waits;
  for (const Write& write : state_->writes) {
    if (write.came >= from && write.came < until)
      waits.push_back(std::min(write.answered, state_->world.stage.now()) - write.came);
  }
  std::ranges::sort(waits);
  return waits.at((waits.size() - 1) * percent / 100);
}

Duration LatencyMeter::p99_over(Duration span) {
  const Instant from = state_->world.stage.now();
  state_->world.run_for(span);
  return percentile(99, from, from + span);
}

}  // namespace quorate::sim
