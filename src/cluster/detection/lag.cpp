#include "cluster/detection/lag.h"

#include "cluster/gossip/gossip.h"

namespace quorate::cluster {
namespace {

// Never zero.
std::uint32_t stamp_of(Instant now) {
  return static_cast<std::uint32_t>(to_millis(now.time_since_epoch())) | 1;
}

}  // namespace

Probe timed_probe(const LocalMap& map, Instant now, bool hears_you) {
  Probe probe = make_probe(map, false, hears_you);
  probe.stamp = stamp_of(now);
  return probe;
}

void Lag::answered(const NodeId& node, std::uint32_t stamp) {
  if (stamp == 0) return;
  const Duration took = std::chrono::milliseconds(stamp_of(timers_.now()) - stamp);
  if (took < usual_.late_answer) return void(late_.erase(node));
  late_[node] = {timers_.now(), took};
}

// One slow node says nothing of the others, so the slowest is left out.
unsigned Lag::stretch() {
  std::erase_if(late_,
                [this](const auto& pair) { return timers_.reached(pair.second.came + usual_.lag_lasts); });
  Duration slowest{}, second{};
  for (const auto& [node, answer] : late_) {
    second = std::max(second, std::min(slowest, answer.took));
    slowest = std::max(slowest, answer.took);
  }
  const Duration round_trip = std::max(second, truce_.likely_delay());
  return std::min<std::int64_t>(1 + round_trip / usual_.late_answer, Timing::kLongestStretch);
}

}  // namespace quorate::cluster
