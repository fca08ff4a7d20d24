#include "cluster/detection/detector.h"

#include <fmt/format.h>

#include "cluster/gossip/gossip.h"
#include "cluster/state/changes.h"

namespace quorate::cluster {
namespace {

constexpr unsigned kPeerProbesPerRandom = 5;
constexpr std::size_t kMaxRandomWatches = 4;

}  // namespace

Detector::Watch& Detector::watch(const NodeEntry& entry) {
  Watch& watch = watches_[key_of(entry.id)];
  if (watch.run != entry.run)
    watch = {.entry = &entry,
             .run = entry.run,
             .heard = timers_.now(),
             .next_probe = timers_.now(),
             .until = timers_.now()};
  return watch;
}

// Routine probes leave together, on a beat of this run's own, so that the thread wakes once for them all.
Instant Detector::next_beat() const {
  const Duration interval = timing_.probe_beat;
  const Duration phase(map_.run.value % interval.count());
  return timers_.now() + interval - (timers_.now().time_since_epoch() + phase) % interval;
}

Instant Detector::overdue_at(Instant heard) const {
  return heard + timing_.probe_beat + timing_.probe_every / 2;
}

bool Detector::troubled(const Watch& watch) const {
  return watch.refused_at != kNever || watch.knock_at != kNever || timers_.now() >= overdue_at(watch.heard);
}

// More than troubled, which a replica that is well also is between a probe and its answer.
bool Detector::absent(const Watch& watch) const {
  return watch.refused_at != kNever ||
         timers_.now() >= (watch.answered ? watch.heard + timing_.suspect_after() : overdue_at(watch.heard));
}

// Replicas need not watch each other while their primary is well.
bool Detector::primary_watches(const NodeId& shard_peer) const {
  const Member& primary = map_.home_record()->primary();
  const auto found = watches_.find(key_of(primary.node));
  return primary.node != shard_peer && found != watches_.end() && !troubled(found->second) &&
         !deposable(map_, *map_.home_record());
}

void Detector::on(const Sender& from, const Probe& probe) {
  if (!probe.answer) outbox_.reply(from, make_probe(map_, true, true));
  if (!probe.hears_you) return;
  if (prober_.clear(from.node, from.run)) grow_wary(timing_.wary_per_check);
  const auto found = watches_.find(key_of(from.node));
  if (found == watches_.end() || found->second.run != from.run) return;
  if (found->second.suspicion) grow_wary(timing_.wary_per_own_alarm);
  if (!found->second.shard_peer || found->second.evicted) {
    watches_.erase(found);
    return;
  }
  // One exchange serves both mates: the primary asks, and a replica does so only when that is late.
  found->second = {.entry = found->second.entry,
                   .run = from.run,
                   .heard = timers_.now(),
                   .next_probe = map_.leading() ? next_beat() : overdue_at(timers_.now()),
                   .shard_peer = true,
                   .answered = true};
}

void Detector::on(const Sender&, const Finding& finding) {
  if (finding.refused) return prober_.refused(finding.node, finding.run);
  if (prober_.clear(finding.node, finding.run)) grow_wary(timing_.wary_per_check);
}

void Detector::grow_wary(Duration more) {
  wary_until_ = std::min(std::max(wary_until_, timers_.now()) + more, timers_.now() + timing_.wary_longest);
}

void Detector::on(const Sender&, const NotHere& not_here) {
  prober_.refused(not_here.key);
  for (auto& [key, watch] : watches_) {
    if (key == not_here.key) watch.refused_at = std::min(watch.refused_at, timers_.now());
  }
}

void Detector::refused(const Address& address) {
  prober_.refused(address);
  for (auto& [key, watch] : watches_) {
    if (watch.entry->address.port == address.port && watch.entry->address == address)
      watch.refused_at = std::min(watch.refused_at, timers_.now());
  }
}

void Detector::probe_shard_peers_now() {
  for (auto& [key, watch] : watches_) {
    if (!watch.shard_peer || watch.knock_at != kNever || watch.refused_at != kNever) continue;
    watch.next_probe = timers_.now();
    watch.knock_at = timers_.now() + timing_.knock_after;
  }
}

void Detector::on(const Sender& from, const Unreachable& report) {
  const auto found = watches_.find(key_of(report.node));
  if (found == watches_.end() || found->second.run != report.run || !found->second.suspicion) return;
  const Tally* reports = found->second.suspicion->count(from.node);
  const NodeEntry& entry = *found->second.entry;
  if (reports && entry.alive() && entry.run == report.run) declare(entry, *reports);
}

void Detector::declare(const NodeEntry& entry, const Tally& reports) {
  const Roll& roll = map_.roll();
  log_.add({.kind = EventKind::kFail,
            .text = fmt::format("declared {} FAIL: {} of {} voters cannot reach it", entry.name(),
                                reports.total(), roll.seats.size()),
            .shard = entry.shard,
            .node = entry.id,
            .voters = reports.voters(roll),
            .seats = static_cast<unsigned>(roll.seats.size())});
  const NodeEntry failed = entry.with(NodeEntry::Liveness::kFailed);
  learner_.learn(failed);
  announcer_.failed(failed);
  watch_shard_peers_of(failed);
}

// If a stranger found it first, its whole shard may have died.
void Detector::watch_shard_peers_of(const NodeEntry& failed) {
  const Record* record = map_.recorded(failed.id);
  if (!record || record == map_.home_record()) return;
  for (const Member& member : record->in_sync) {
    const NodeEntry* entry = map_.node(member.node);
    if (!entry || !entry->alive() || entry->id == map_.id) continue;
    Watch& shard_peer = watch(*entry);
    shard_peer.urgent = true;
    shard_peer.until = timers_.now() + timing_.watch_lasts;
    shard_peer.knock_at = std::min(shard_peer.knock_at, timers_.now() + timing_.knock_after);
  }
}

bool Detector::misses(const NodeId& shard_peer) const {
  const auto found = watches_.find(key_of(shard_peer));
  return found != watches_.end() &&
         (found->second.refused_at != kNever || timers_.reached(overdue_at(found->second.heard)));
}

bool Detector::busy() const {
  return prober_.busy() ||
         std::ranges::any_of(watches_, [](const auto& pair) { return pair.second.suspicion != nullptr; });
}

bool Detector::expects_fail(const NodeId& shard_peer) const {
  const auto found = watches_.find(key_of(shard_peer));
  return found != watches_.end() && found->second.suspicion && found->second.suspicion->likely_true();
}

void Detector::follow_map() {
  const std::vector<NodeId> shard_peers = map_.shard_peers();
  for (auto& [key, watch] : watches_) {
    const bool former =
        watch.shard_peer && std::ranges::find(shard_peers, watch.entry->id) == shard_peers.end();
    if (former && !watch.evicted) watch.until = timers_.now() + timing_.watch_lasts;
    watch.evicted = former;
  }
  std::erase_if(watches_, [&](const auto& pair) {
    const Watch& watch = pair.second;
    return !watch.entry->alive() || watch.entry->run != watch.run ||
           (watch.evicted && !(map_.leading() && troubled(watch)));
  });
  for (const NodeId& node : shard_peers) {
    const NodeEntry* entry = map_.node(node);
    if (entry && entry->alive()) watch(*entry).shard_peer = true;
  }
}

void Detector::probe_at_random() {
  next_random_ = next_beat() + (kPeerProbesPerRandom - 1) * timing_.probe_beat;
  timers_.wake_by(next_random_);
  const auto& nodes = map_.nodes();
  if (nodes.size() < 2) return;
  const NodeEntry& entry = nodes[1 + random_.below(nodes.size() - 1)];
  const auto open = std::ranges::count_if(watches_, [](const auto& pair) { return !pair.second.shard_peer; });
  if (!entry.alive() || watches_.contains(key_of(entry.id)) ||
      static_cast<std::size_t>(open) >= kMaxRandomWatches) {
    outbox_.send(entry.id, make_probe(map_, false, false));
    return;
  }
  watch(entry).until = timers_.now() + timing_.watch_lasts;
}

// The mate that would act on a FAIL asks for it at once. Others give it time, to spare the voters.
Duration Detector::patience(const Watch& watch) const {
  if (watch.urgent) return {};
  if (!watch.shard_peer) return timing_.stranger_patience;
  const bool refused = watch.refused_at != kNever;
  // A crashed replica is evicted for its closed link, so its FAIL can wait until the ballots are over.
  if (outbox_.large_roll() && map_.leading() && refused) return timing_.time_to_check(map_.seats(), refused);
  for (const Member& member : map_.home_record()->in_sync) {
    if (member.node == map_.id) return {};
    if (member.node == watch.entry->id || map_.gone(member)) continue;
    const auto other = watches_.find(key_of(member.node));
    if (other == watches_.end() || !absent(other->second)) break;
  }
  return timing_.time_to_check(map_.seats(), refused);
}

void Detector::tend(Watch& watch) {
  const NodeEntry& entry = *watch.entry;
  const bool dormant = watch.shard_peer && !watch.evicted && primary_watches(entry.id);
  if (std::exchange(watch.dormant, dormant) && !dormant) watch.heard = watch.next_probe = timers_.now();
  if (dormant) {
    watch = {.entry = &entry, .run = watch.run, .shard_peer = true, .dormant = true};
    return;
  }
  const bool refused = watch.refused_at != kNever;
  if (timers_.reached_or_wake(watch.next_probe)) {
    const bool hears = watch.answered && timers_.now() - watch.heard < timing_.suspect_after();
    outbox_.send(entry.id, make_probe(map_, false, hears));
    watch.next_probe =
        timers_.now() + (refused ? timing_.probe_window : timing_.probe_every / (watch.shard_peer ? 2 : 1));
    timers_.wake_by(watch.next_probe);
  }
  if (timers_.reached_or_wake(watch.knock_at)) {
    if (!refused) outbox_.knock(entry.address);
    watch.knock_at = kNever;
  }

  const Instant silent_at = std::max(watch.heard, punctual_since_) + timing_.suspect_after();
  const Instant lost_at = std::min(silent_at, watch.refused_at);
  if (timers_.reached_or_wake(lost_at) && timers_.reached_or_wake(lost_at + patience(watch))) suspect(watch);
}

void Detector::suspect(Watch& watch) {
  const NodeEntry& entry = *watch.entry;
  const bool refused = watch.refused_at != kNever;
  if (!watch.suspicion) {
    watch.suspicion = std::make_unique<Suspicion>(map_, timing_, timers_, random_, outbox_, entry);
    const std::string sign =
        refused ? "refuses connections"
                : fmt::format("has been silent for {} ms", to_millis(timers_.now() - watch.heard));
    log_.add({.kind = EventKind::kSuspect,
              .text = fmt::format("{} {}; asking the voters to check it", entry.name(), sign),
              .shard = entry.shard,
              .node = entry.id});
  }
  watch.suspicion->turn({watch.shard_peer, refused, wary_until_ > timers_.now() + timing_.wary_allowance});
}

void Detector::turn() {
  const bool moved = std::exchange(watched_home_, map_.home) != map_.home;
  if (revision_.advance(map_) || moved) follow_map();
  if (timers_.reached_or_wake(next_random_)) probe_at_random();
  std::erase_if(watches_, [this](const auto& pair) {
    return (!pair.second.shard_peer || pair.second.evicted) && pair.second.until <= timers_.now();
  });
  for (auto& [key, watch] : watches_) tend(watch);
  prober_.turn(punctual_since_);
}

}  // namespace quorate::cluster
