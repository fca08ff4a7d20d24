#include "cluster/admin/departure.h"

#include <fmt/format.h>

#include "base/log_words.h"
#include "base/testing.h"
#include "cluster/gossip/gossip.h"
#include "cluster/state/condition.h"

namespace quorate::cluster {
namespace {

constexpr std::size_t kStayersProbed = 3;  // On each beat.

bool runs_on(const NodeEntry& node) { return node.alive() && !node.leaving; }

}  // namespace

void Departure::begin(bool isolated) {
  if (began_ != kNever) return;
  began_ = company_at_ = timers_.now();
  log_.add(
      {.kind = EventKind::kLeave, .text = "this node is stopping, and hands over first", .node = map_.id});
  if (!map_.formed() || isolated) clean_ = !map_.formed();
}

void Departure::on(const Sender&, const Drain& drain) {
  if (drain.run != map_.run || leaving() || draining_ != drain.undo) return;
  draining_ = !drain.undo;
  log_.add({.kind = EventKind::kLeave,
            .text = drain.undo ? "this node is back in service" : "this node is being drained",
            .node = map_.id});
}

// A sender whose entry has changed since this node's news of it may be stopping too.
void Departure::heard_from(const Header& sender) {
  const NodeEntry* entry = leaving() ? map_.node(sender.node) : nullptr;
  if (entry && !entry->leaving && entry->version >= sender.version) company_at_ = timers_.now();
}

// Once the voters have stopped, nothing is declared FAIL. So a node that the map shows as running must also
// be heard.
bool Departure::others_stay() {
  const auto& nodes = map_.nodes();
  if (timers_.reached_or_wake(next_probe_)) {
    std::vector<NodeId> stayers;
    for (std::size_t step = 0; step < nodes.size() && stayers.size() < kStayersProbed; ++step) {
      probed_ = (probed_ + 1) % nodes.size();
      if (runs_on(nodes[probed_])) stayers.push_back(nodes[probed_].id);
    }
    outbox_.send(stayers, make_probe(map_, false, false));
    timers_.wake_by(next_probe_ = timers_.now() + timing_.probe_beat);
  }
  const Duration patience = map_.cluster_stopping() ? timing_.leave_silence_amid_stop : timing_.leave_silence;
  return !timers_.reached_or_wake(company_at_ + patience);
}

bool Departure::waiting_can_help(ShardId shard) const {
  const Record& record = *map_.record(shard);
  if (map_.live_copies(record) == 0) {
    return map_.self().activity == NodeEntry::Activity::kLoading ||
           condition_of(map_, record).state != Condition::State::kDown;
  }
  // With no replicas, no other shard can lend a copy, so it takes a spare.
  return map_.copies() > 1 || has_spare();
}

// It may be away for now, or be taking over from another node that is leaving. One that has been
// forgotten counts too, since news of the node that replaces it may come later.
bool Departure::has_spare() const {
  return std::ranges::any_of(map_.active_records(),
                             [](const Record& any) { return any.in_sync.size() > 1; }) ||
         std::ranges::any_of(map_.entries(), [&](const NodeEntry& node) { return !map_.recorded(node.id); });
}

void Departure::say(const Need& need) {
  const bool as_copy = need.kind == Need::Kind::kCopy;
  const Vitals::Problem problem{
      std::string(as_copy ? "needed" : Vitals::kNeededVote),
      fmt::format("was told to stop, but {} {}. It keeps serving until it can be spared; SIGINT stops it "
                  "at once",
                  as_copy ? fmt::format("shard {}", need.shard.value) : "a majority of the voters",
                  log_words::kIsNeeded)};
  if (std::exchange(problem_, problem) != problem)
    log_.add({.kind = EventKind::kLeave, .text = "this node " + problem.text, .node = map_.id});
}

std::optional<bool> Departure::progress() {
  if (!map_.self().leaving) return std::nullopt;  // Its entry follows in this pass.
  if (std::ranges::none_of(map_.nodes(), runs_on)) {
    all_leaving_since_ = std::min(all_leaving_since_, timers_.now());
    if (map_.nodes().size() == 1 || timers_.reached_or_wake(all_leaving_since_ + timing_.leave_last_look))
      return true;
    return std::nullopt;
  }
  all_leaving_since_ = kNever;
  if (!others_stay()) return map_.cluster_stopping();

  // No record changes while the signal may still be on its way to the other nodes.
  Duration grace = timing_.leave_grace + timing_.leave_grace_per_node * map_.nodes().size();
  if (map_.cluster_stopping() && !draining_) grace += timing_.leave_grace_amid_stop;
  if (drained_from_ == kNever && !timers_.reached_or_wake(began_ + grace)) return std::nullopt;
  const std::optional<Need> need = need_for(map_, map_.self());
  if (need && need->kind == Need::Kind::kCopy && !waiting_can_help(need->shard)) return false;
  drained_from_ = std::min(drained_from_, timers_.now());
  draining_ = true;
  if (!map_.self().draining) return std::nullopt;

  if (!need) return true;
  if (need->kind == Need::Kind::kSeat || QUORATE_BROKEN("U2_stays")) {
    problem_.reset();
    if (timers_.reached_or_wake(began_ + timing_.leave_limit)) return false;
  } else if (timers_.reached_or_wake(drained_from_ + timing_.leave_complain_after)) {
    say(*need);
  }
  return std::nullopt;
}

std::optional<bool> Departure::turn() {
  if (began_ == kNever) return std::nullopt;
  if (!clean_) clean_ = progress();
  if (!clean_) return std::nullopt;
  if (ended_ == kNever) {
    ended_ = timers_.now();
    problem_.reset();
    store_.save_map_if_changed();
  }
  return store_.idle() || store_.failing() || timers_.reached_or_wake(ended_ + timing_.leave_save_within)
             ? clean_
             : std::nullopt;
}

}  // namespace quorate::cluster
