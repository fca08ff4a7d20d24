#include "cluster/gossip/own_entry.h"

#include <fmt/format.h>

#include "base/testing.h"
#include "cluster/state/succession.h"

namespace quorate::cluster {
namespace {

// How often a run refutes another before it gives way. One whose copy was at work first holds out longer.
constexpr unsigned kRefutations = 8;
constexpr unsigned kRefutationsIfFirst = 32;

NodeEntry::Activity activity_of(replication::Status::Phase phase) {
  using Phase = replication::Status::Phase;
  switch (phase) {
    case Phase::kLoading:
      return NodeEntry::Activity::kLoading;
    case Phase::kWaiting:
      return NodeEntry::Activity::kWaiting;
    case Phase::kRebuilding:
      return NodeEntry::Activity::kRebuilding;
    default:
      return NodeEntry::Activity::kRunning;
  }
}

// A crash loop leaves more than an entry holds. The first is of the copy that last wrote to the log, and the
// voters most likely name that one, the one that `record` names, or a recent one.
std::vector<replication::LogProof> proofs_to_show(const replication::Status& status, const Record* record) {
  std::vector<replication::LogProof> shown;
  for (std::size_t place = 0; place < status.log_proofs.size(); ++place) {
    const replication::LogProof& log_proof = status.log_proofs[place];
    const bool recent = status.log_proofs.size() - place <= kMaxLogProofs - 2;
    const bool named = record && record->find(log_proof.copy);
    if (place == 0 || recent || named) shown.push_back(log_proof);
  }
  return shown;
}

}  // namespace

void OwnEntry::begin(Version saved_version) {
  published_.version = saved_version.next_incarnation();
  learner_.publish(published_);
}

NodeEntry OwnEntry::describe(const OwnFacts& facts) const {
  const replication::Status& status = facts.status;
  NodeEntry entry = published_;
  entry.activity = activity_of(status.phase);
  entry.can_vote = facts.can_vote;
  entry.disk_failing = status.disk_failing;
  entry.leaving = facts.leaving;
  entry.draining = facts.draining;
  entry.reassigned = facts.reassigned;
  entry.shard = facts.wanted_shard;
  entry.copy = status.copy;
  entry.ack_after = status.ack_after;
  entry.unmarked = status.unmarked;
  entry.abdicated = facts.abdicated;
  entry.vitals = facts.vitals;
  entry.zone = zone_;
  // A node of level 4 would pass this version on without it.
  entry.release = map_.formed() && map_.level() < kFifthProtocolLevel ? "" : release_;
  entry.stalled = facts.stalled;
  if (status.exposed) entry.exposed = status.exposed;
  entry.resealing = facts.resealing;
  entry.tail = status.tail;
  entry.tail_standing = status.tail ? facts.log_standing : Standing::kUnsealed;
  entry.idle_data.reset();
  // A copy that stopped before its first batch has log proofs and no shard. Its empty log is a log like any
  // other.
  const std::optional<ShardId> shard = status.shard || status.log_proofs.empty() ? status.shard : map_.home;
  using Phase = replication::Status::Phase;
  if ((status.phase == Phase::kIdle || status.phase == Phase::kWaiting) && shard) {
    entry.idle_data = IdleData{*shard,
                               status.position,
                               proofs_to_show(status, map_.record(*shard)),
                               status.log_proofs.empty() ? Epoch() : map_.epoch(*shard),
                               !status.on_disk && status.position.tenure,
                               facts.log_standing,
                               facts.known_committed,
                               facts.resealing,
                               status.spliced};
  }
  const Record* record = map_.home_record();
  const bool proven = record && !record->retired() && map_.live_copies(*record) == 0 &&
                      !record->find(entry.copy) && may_lead(map_, *record, entry);
  entry.can_succeed = proven ? record->tenure : Tenure();
  return entry;
}

// An earlier run's entry is met once or twice after a restart. One that keeps coming back is alive, on a copy
// of this folder. The run that gives way falls silent below the other's entry, so they never both do.
void OwnEntry::meet_rival(const NodeEntry& rival) {
  Rival& known =
      rivals_.try_emplace(rival.run, Rival{was_in_sync_ ? kRefutationsIfFirst : kRefutations}).first->second;
  if (++known.met == kRefutations / 2) {
    log_.add({.kind = EventKind::kRefused,
              .text = fmt::format("another process, at {}, is using this node's id", rival.address.text()),
              .node = map_.id});
  }
  if (known.met == known.limit) learner_.bar(kWhyTwin);
}

void OwnEntry::refresh(const OwnFacts& facts) {
  const NodeEntry& shown = map_.self();
  if (const Record* record = map_.home_record(); record && record->find(published_.copy)) was_in_sync_ = true;
  NodeEntry entry = describe(facts);
  entry.version = std::max(shown.version, facts.least_version);
  entry.from_create = shown.from_create;
  if (entry == shown) return;
  entry.from_create = false;

  const bool refuting = !shown.alive() || shown.run != entry.run;
  if (refuting) QUORATE_PROBE("entry_refuted");
  if (shown.run != entry.run) meet_rival(shown);
  const bool pressing = entry.leaving != shown.leaving || entry.draining != shown.draining ||
                        entry.abdicated != shown.abdicated || entry.stalled != shown.stalled ||
                        entry.exposed != shown.exposed;
  const bool notable = refuting || entry.copy != shown.copy || entry.can_vote != shown.can_vote ||
                       entry.unmarked != shown.unmarked || entry.zone != shown.zone ||
                       entry.release != shown.release || entry.tail != shown.tail ||
                       entry.vitals.problems != shown.vitals.problems ||
                       entry.vitals.stand_in_port != shown.vitals.stand_in_port;
  owed_ = std::max(owed_, pressing  ? Audience::kEveryoneNow
                          : notable ? Audience::kEveryone
                                    : Audience::kConcerned);
  // Outside a cluster the version stands still, so that the entry which CREATE writes for it outranks this
  // one.
  if (map_.cluster) entry.version = refuting ? entry.version.next_incarnation() : entry.version.next();
  published_ = entry;
  learner_.publish(entry);
}

void OwnEntry::turn() {
  if (!map_.formed()) return;
  if (map_.self().from_create) owed_ = Audience::kNone;  // It came with the cluster's first map.
  if (owed_ >= Audience::kEveryone)
    broadcast_at_ = std::min(broadcast_at_, std::max(next_broadcast_, timers_.now()));
  pressing_ |= owed_ == Audience::kEveryoneNow;
  const bool changed = std::exchange(owed_, Audience::kNone) != Audience::kNone;
  if (timers_.reached_or_wake(broadcast_at_)) {
    std::exchange(pressing_, false) ? outbox_.broadcast(News{.nodes = {map_.self()}})
                                    : announcer_.own_entry_changed();
    broadcast_at_ = kNever;
    next_broadcast_ = timers_.now() + timing_.own_news_gap_per_node * map_.nodes().size();
  } else if (changed) {
    std::vector<NodeId> nodes = map_.shard_peers();
    if (const NodeEntry* rebalancer = map_.rebalancer()) nodes.push_back(rebalancer->id);
    outbox_.send(nodes, News{.nodes = {map_.self()}});
  }
}

}  // namespace quorate::cluster
