#include "cluster/shard/shard_controller.h"

#include <fmt/format.h>

#include "base/testing.h"
#include "cluster/state/succession.h"

namespace quorate::cluster {
namespace {

using Step = Proposer::Step;

bool keeps_every_copy(const Record& before, const Record& after) {
  return std::ranges::all_of(before.in_sync, [&](const Member& member) { return after.find(member.copy); });
}

}  // namespace

void ShardController::on(const Sender&, const Succeed& succeed) {
  if (map_.self().staying()) succeed_ = {succeed.tenure, timers_.now() + timing_.invitation_lasts};
}

void ShardController::on(const Sender&, const Revive& revive) {
  revive_ = {revive.tenure, timers_.now() + timing_.invitation_lasts};
}

void ShardController::on(const Sender& from, const YieldRequest& request) {
  const Record* record = map_.led_record();
  if (!record || record->epoch != request.epoch || !record->find(from.node)) return;
  if (!proposer_.unsettled()) pauses_.yield_to(from.node, *record);
}

// Only for a while, since the sender may be one that can send but not hear.
void ShardController::on(const Sender&, const Candidacy& standing) {
  if (standing.tenure == vacant_)
    rival_seen_ = std::min(timers_.now(), vacant_since_ + timing_.live_copies_first);
}

bool ShardController::invited(const Invitation& invitation, const Record& record) {
  return invitation.tenure == record.tenure && !timers_.reached_or_wake(invitation.until);
}

std::optional<Change> ShardController::change_to(const Record* base, Epoch epoch) {
  const NodeEntry& self = map_.self();
  if (self.leaving && !self.draining) return std::nullopt;  // The whole cluster may be stopping.
  if (assignment_.founding() && self.activity == NodeEntry::Activity::kRunning)
    return create_shard(map_, base, self, epoch);
  if (!base || base->retired()) return std::nullopt;

  const Record* chosen = map_.led_record();
  const bool acting = chosen && base->led_by(self.copy) && base->tenure == chosen->tenure;
  if (acting) return change_as_primary(map_, *base, pending_.wanted_changes(), epoch);
  if (QUORATE_BROKEN("S9_tenure") && chosen)
    return change_as_primary(map_, *chosen, pending_.wanted_changes(), epoch);
  if (self.leaving) return std::nullopt;
  if (auto change = take_over(map_, *base, self, epoch)) return change;
  if (invited(succeed_, *base)) return succeed(map_, *base, self, epoch);
  const bool own_data = assignment_.status()->shard.value_or(base->shard()) == base->shard();
  const bool at_rest =
      self.activity == NodeEntry::Activity::kRunning || self.activity == NodeEntry::Activity::kWaiting;
  if (invited(revive_, *base) && own_data && at_rest) return revive(map_, *base, self, epoch);
  return std::nullopt;
}

bool ShardController::my_turn_to_stand(const Record& record) {
  const auto rank_in = [this](const std::vector<const NodeEntry*>& candidates) {
    return std::ranges::find(candidates, &map_.self()) - candidates.begin();
  };
  const std::vector<const NodeEntry*> live = live_candidates(map_, record);
  const Instant since =
      proposer_.step() == Step::kIdle ? std::max(vacant_since_, rival_seen_) : vacant_since_;
  if (record.find(map_.self().copy))
    return timers_.reached_or_wake(since + timing_.stand_stagger * rank_in(live));
  const bool others_first =
      !live.empty() && !timers_.reached_or_wake(vacant_since_ + timing_.live_copies_first);
  return !others_first &&
         timers_.reached_or_wake(since + timing_.stand_stagger * rank_in(restarted_candidates(map_, record)));
}

// A ballot that changes nothing finds out whether a record was chosen unbeknown to this node, or ends a wait.
bool ShardController::should_settle() {
  if (map_.self().leaving && !map_.self().draining) return false;
  if (proposer_.unsettled() || pauses_.yield_overdue()) return true;
  return vacant_ && timers_.reached_or_wake(rival_seen_ + timing_.stand_stagger) &&
         settle_timer_.fire(timers_);
}

// The node that would act on a FAIL collects its votes while the voters are still checking. It claims nothing
// until the FAIL has come.
bool ShardController::expects_change() {
  const Record* record = map_.home_record();
  if (!record || record->retired() || map_.self().leaving) return false;
  if (map_.led_record()) {
    return std::ranges::any_of(record->in_sync,
                               [this](const Member& member) { return detector_.expects_fail(member.node); });
  }
  if (!detector_.expects_fail(record->primary().node)) return false;
  const std::vector<const NodeEntry*> candidates = live_candidates(map_, *record);
  return !candidates.empty() && candidates.front() == &map_.self();
}

void ShardController::announce_candidacy(const Record& record) {
  log_.add({.kind = EventKind::kStand,
            .text = fmt::format("shard {}: standing in epoch {}, to succeed {}", map_.home->value,
                                proposer_.epoch().value, map_.name(record.primary().node)),
            .shard = map_.home,
            .node = map_.id,
            .epoch = proposer_.epoch()});
}

void ShardController::consider_ballot() {
  const Record* record = map_.home_record();
  const std::optional<Change> change =
      change_to(record, make_epoch(map_.top_ballot_number() + 1, *map_.home));
  const bool standing = change && record && change->record.tenure != record->tenure;
  const bool deposing = standing && vacant_ && !assignment_.founding();
  // A drain waits for every copy, so dropping one cannot wait for the drain.
  const bool blocked =
      change && pauses_.yielding() && !pauses_.yield_overdue() && keeps_every_copy(*record, change->record);
  const bool wanted = change && !blocked && (!deposing || my_turn_to_stand(*record));
  const bool settling = !wanted && !standing && should_settle();
  const bool early = !change && !settling && expects_change();

  if (proposer_.step() == Step::kVoting && !wanted && !settling && !early && !only_settling_) proposer_.end();
  if (!(wanted || settling || early) || !proposer_.may_begin()) return;
  if (early) QUORATE_PROBE("early_ballot");
  early_ = early;
  only_settling_ = settling;
  std::optional<Evidence> evidence;
  if (wanted && deposing) evidence = Evidence{record->primary(), *map_.node(record->primary().node)};
  proposer_.begin(*map_.home, std::move(evidence));
  if (wanted && standing) announce_candidacy(*record);
}

bool ShardController::prepared_to_claim(Change& change, const Record* base) {
  if (change.needs_yield && yielded_ != base->epoch && !QUORATE_BROKEN("S9_drained")) {
    if (timers_.reached_or_wake(next_yield_request_)) {
      outbox_.send(base->primary().node, YieldRequest{base->epoch});
      timers_.wake_by(next_yield_request_ = timers_.now() + timing_.ask_again);
    }
    return false;
  }
  Record& record = change.record;
  const bool alone = record.in_sync.size() == 1 && map_.min_copies() > 1 && !record.alone;
  // A copy that puts itself into a record marks its log too. Of the many copies that a crash loop leaves, the
  // node then remembers the one that a record may name.
  const bool entering = base && !base->find(map_.self().copy);
  wants_mark_ = (alone || entering) && !record.has_no_slots();
  if (!wants_mark_) return true;
  // When a whole cluster goes down, some copy is the last. If it wrote the others out at once, the restart
  // would rest on its disk alone. Such a record takes no writes, so little is lost by making sure.
  if (base && base->in_sync.size() > 1 && !entering) {
    if (std::exchange(lonely_in_, base->epoch) != base->epoch) lonely_since_ = timers_.now();
    if (!timers_.reached_or_wake(lonely_since_ + timing_.alone_after)) return false;
  }
  const replication::PauseId mark = pauses_.mark_alone();
  if (alone) record.alone = mark;
  return bool(mark);
}

void ShardController::decide() {
  const Record* base = proposer_.base();
  const bool base_in_doubt = base && base != map_.home_record();
  std::optional<Change> change = change_to(base, proposer_.epoch());
  // A primary yields only under a record that it knows to be chosen, and a copy needs a View to be held.
  if (change && base_in_doubt && (change->needs_yield || !map_.home_record())) change.reset();
  if (!change && base && (base_in_doubt || proposer_.unsettled() || pauses_.yield_overdue())) {
    QUORATE_PROBE("ballot_settles");
    change = confirm(map_, *base, map_.self());
  } else if (!change) {
    if (!early_ || !expects_change()) proposer_.end();
    return;
  } else if (!prepared_to_claim(*change, base)) {
    return;
  }
  events_ = std::move(change->events);
  pending_.claimed(change->record);
  proposer_.claim(std::move(change->record));
}

void ShardController::finish_ballot() {
  if (proposer_.step() != Step::kChosen) return;
  const Record& record = proposer_.claimed();
  proposer_.publish(std::exchange(events_, {}));
  announcer_.chosen(record);
  learner_.learn(record);
}

// A primary that is being drained asks its first heir to stand.
void ShardController::offer_hand_over(const Record& record) {
  if (!map_.self().draining || !timers_.reached_or_wake(next_offer_)) return;
  const std::vector<const NodeEntry*> candidates = live_candidates(map_, record);
  if (candidates.empty() || !candidates.front()->staying()) return;
  outbox_.send(candidates.front()->id, Succeed{record.tenure});
  timers_.wake_by(next_offer_ = timers_.now() + timing_.offer_every);
}

void ShardController::turn() {
  const Record* record = map_.home_record();
  proposer_.check();
  if (proposer_.step() != Step::kIdle && map_.home != shard_of(proposer_.epoch())) proposer_.end();
  pending_.review(proposer_.unsettled());

  const Tenure vacant = record && deposable(map_, *record) && !map_.led_record() ? record->tenure : Tenure();
  if (std::exchange(vacant_, vacant) != vacant) {
    vacant_since_ = timers_.now();
    settle_timer_.start(timers_.now() + timing_.settle_after + jittered(random_, timing_.stand_stagger),
                        timing_.settle_repeat_first, timing_.settle_repeat_longest);
  }

  if (vacant_ && proposer_.step() != Step::kIdle && std::exchange(early_, false)) announce_candidacy(*record);

  wants_mark_ = false;
  if (proposer_.step() == Step::kDeciding) decide();
  const bool news = revision_.advance(map_);
  if (map_.home &&
      (proposer_.step() == Step::kIdle || (proposer_.step() == Step::kVoting && (news || early_))))
    consider_ballot();
  pauses_.review(record, wants_mark_ || proposer_.unsettled());
  if (map_.led_record()) offer_hand_over(*record);
  if (vacant_ && proposer_.step() != Step::kIdle && !only_settling_ &&
      timers_.reached_or_wake(next_candidacy_)) {
    outbox_.send(map_.shard_peers(), Candidacy{vacant_});
    timers_.wake_by(next_candidacy_ = timers_.now() + timing_.ask_again);
  }
  proposer_.repeat();
}

}  // namespace quorate::cluster
