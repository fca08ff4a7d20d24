#include "cluster/detection/rack_monitor.h"

#include "base/testing.h"
#include "cluster/detection/lag.h"

namespace quorate::cluster {
namespace {

constexpr std::size_t kHostsPolled = 6;
constexpr std::size_t kProbesPerRound = 2;
constexpr std::size_t kControls = 3;
// Rounds are counted as well as time, so that a stall of this node cannot pass for the rack's silence.
constexpr unsigned kRounds = 4;
constexpr unsigned kRoundTripsAwaited = 4;

}  // namespace

// Live nodes, one to a host, from a random place in the map on.
std::vector<NodeId> RackMonitor::sample(std::size_t count, absl::FunctionRef<bool(const NodeEntry&)> wanted) {
  const auto& nodes = map_.nodes();
  std::vector<std::string_view> hosts;
  std::vector<NodeId> chosen;
  const std::size_t first = random_.below(nodes.size());
  for (std::size_t i = 0; i < nodes.size() && chosen.size() < count; ++i) {
    const NodeEntry& entry = nodes[(first + i) % nodes.size()];
    if (!entry.alive() || !wanted(entry) || entry.host == map_.self().host ||
        std::ranges::find(hosts, entry.host) != hosts.end())
      continue;
    hosts.push_back(entry.host);
    chosen.push_back(entry.id);
  }
  return chosen;
}

void RackMonitor::poll(const std::string& name) {
  if (name == map_.self().rack || outbox_.is_rationed()) return;
  Rack& rack = racks_[name];
  if (rack.poll || !timers_.reached(rack.next_poll)) return;
  rack.next_poll = timers_.now() + timing_.rack_poll_gap;
  const auto inside = [&](const NodeEntry& entry) { return entry.rack == name; };
  Poll poll{.begun = timers_.now(), .next_round = timers_.now(), .targets = sample(kHostsPolled, inside)};
  if (poll.targets.size() < 2) return;
  const std::string& zone = map_.node(poll.targets.front())->zone;
  const bool zone_may_be_lost = !zone.empty() && zone != map_.self().zone;
  poll.controls = sample(kControls, [&](const NodeEntry& entry) {
    return zone_may_be_lost ? entry.zone != zone : !inside(entry);
  });
  if (poll.controls.empty()) return;
  poll.answers_needed = poll.controls.size() / 2 + 1;
  rack.poll = std::move(poll);
}

void RackMonitor::heard_from(const NodeId& node) {
  const NodeEntry* entry = racks_.empty() ? nullptr : map_.node(node);
  if (entry == nullptr) return;
  const auto found = racks_.find(entry->rack);
  if (found == racks_.end() || !found->second.poll) return;
  Rack& rack = found->second;
  const Duration took = timers_.now() - rack.poll->begun;
  if (rack.poll->silent) {
    QUORATE_PROBE("silent_rack_answered");
    rack.slack = 2 * took;
    rack.slack_until = timers_.now() + timing_.rack_slack_lasts;
  }
  rack.poll.reset();
}

void RackMonitor::answered(const NodeId& node) {
  for (auto& [name, rack] : racks_) {
    if (!rack.poll || rack.poll->answers_needed == 0 || std::erase(rack.poll->controls, node) == 0) continue;
    if (--rack.poll->answers_needed > 0) continue;
    rack.poll->controls.clear();
    rack.poll->wait =
        std::max(timing_.rack_silence, kRoundTripsAwaited * (timers_.now() - rack.poll->begun)) +
        (timers_.reached(rack.slack_until) ? Duration() : rack.slack);
    rack.poll->next_round =
        std::min<Instant>(rack.poll->next_round, timers_.now() + rack.poll->wait / kRounds);
  }
}

void RackMonitor::tend(Poll& poll) {
  if (!timers_.reached_or_wake(poll.next_round)) return;
  const bool timed = poll.answers_needed == 0;
  if (timed && poll.rounds >= kRounds && timers_.reached(poll.begun + poll.wait)) poll.silent = true;
  const Probe probe = timed_probe(map_, timers_.now());
  // Silent controls suggest a full network, which more rounds would only fill further.
  if (!timed && poll.rounds >= kRounds) {
    outbox_.send(poll.controls, probe);
    return timers_.wake_by(poll.next_round = timers_.now() + 2 * (timers_.now() - poll.begun));
  }
  for (std::size_t i = 0; i < kProbesPerRound; ++i)
    outbox_.send(poll.targets[(poll.rounds * kProbesPerRound + i) % poll.targets.size()], probe);
  // Controls are probed in every other round, since on a busy network most are only slow.
  if (poll.rounds++ % 2 == 0) outbox_.send(poll.controls, probe);
  const Duration wait = timed ? poll.wait : timing_.rack_silence;
  timers_.wake_by(poll.next_round = timers_.now() + (poll.silent ? timing_.probe_every : wait / kRounds));
}

void RackMonitor::turn() {
  for (auto& [name, rack] : racks_) {
    if (rack.poll && (timers_.reached(rack.poll->begun + timing_.rack_poll_lasts) || outbox_.is_rationed()))
      rack.poll.reset();
    if (rack.poll) tend(*rack.poll);
  }
  std::erase_if(racks_, [this](const auto& named) {
    const Rack& rack = named.second;
    return !rack.poll && timers_.reached(std::max(rack.next_poll, rack.slack_until));
  });
}

Instant RackMonitor::unanswered_since(const std::string& name) const {
  const auto found = racks_.find(name);
  return found != racks_.end() && found->second.poll ? found->second.poll->begun : kNever;
}

bool RackMonitor::silent(const std::string& name) const {
  const auto found = racks_.find(name);
  return found != racks_.end() && found->second.poll && found->second.poll->silent;
}

}  // namespace quorate::cluster
