#include "cluster/shard/shard_controller.h"

#include <fmt/format.h>

#include "base/testing.h"
#include "cluster/state/succession.h"

namespace quorate::cluster {
namespace {

constexpr Duration kStandStagger = 200ms;
constexpr Duration kLiveCopiesFirst = 1500ms;  // A restarted node waits so long for copies that may be alive.
constexpr Duration kInvitationLasts = 3s;
constexpr Duration kAskAgain = 50ms;

using Step = Proposer::Step;

bool keeps_every_copy(const Record& before, const Record& after) {
  return std::ranges::all_of(before.in_sync, [&](const Member& member) { return after.find(member.copy); });
}

}  // namespace

void ShardController::on(const Sender&, const Succeed& succeed) {
  if (context_.self().staying()) succeed_ = {succeed.tenure, context_.now + kInvitationLasts};
}

void ShardController::on(const Sender&, const Revive& revive) {
  revive_ = {revive.tenure, context_.now + kInvitationLasts};
}

void ShardController::on(const Sender& from, const YieldRequest& request) {
  const Record* record = context_.led_record();
  if (!record || record->epoch != request.epoch || !record->find(from.node)) return;
  if (!proposer_.unsettled()) pauses.yield_to(from.node, *record);
}

// Only for a while, since the sender may be one that can send but not hear.
void ShardController::on(const Sender&, const Candidacy& standing) {
  if (standing.tenure == vacant_) rival_seen_ = std::min(context_.now, vacant_since_ + kLiveCopiesFirst);
}

bool ShardController::invited(const Invitation& invitation, const Record& record) {
  return invitation.tenure == record.tenure && !context_.due(invitation.until);
}

std::optional<Change> ShardController::change_to(const Record* base, Epoch epoch) {
  const Map& map = context_.map;
  const NodeEntry& self = context_.self();
  if (self.leaving && !self.draining) return std::nullopt;  // The whole cluster may be stopping.
  if (assignment_.founding() && self.activity == NodeEntry::Activity::kRunning)
    return create_shard(map, base, self, epoch);
  if (!base || base->retired()) return std::nullopt;

  const Record* chosen = context_.led_record();
  const bool acting = chosen && base->led_by(self.copy) && base->tenure == chosen->tenure;
  if (acting) return change_as_primary(map, *base, pending.wanted_changes(), epoch);
  if (QUORATE_BROKEN("S9_tenure") && chosen)
    return change_as_primary(map, *chosen, pending.wanted_changes(), epoch);
  if (self.leaving) return std::nullopt;
  if (auto change = take_over(map, *base, self, epoch)) return change;
  if (invited(succeed_, *base)) return succeed(map, *base, self, epoch);
  const bool own_data = context_.local.status->shard.value_or(base->shard()) == base->shard();
  const bool at_rest =
      self.activity == NodeEntry::Activity::kRunning || self.activity == NodeEntry::Activity::kWaiting;
  if (invited(revive_, *base) && own_data && at_rest) return revive(map, *base, self, epoch);
  return std::nullopt;
}

bool ShardController::my_turn_to_stand(const Record& record) {
  const Map& map = context_.map;
  const auto rank_in = [this](const std::vector<const NodeEntry*>& candidates) {
    return std::ranges::find(candidates, &context_.self()) - candidates.begin();
  };
  const std::vector<const NodeEntry*> live = live_candidates(map, record);
  const Instant since =
      proposer_.step() == Step::kIdle ? std::max(vacant_since_, rival_seen_) : vacant_since_;
  if (record.find(context_.self().copy)) return context_.due(since + kStandStagger * rank_in(live));
  const bool others_first = !live.empty() && !context_.due(vacant_since_ + kLiveCopiesFirst);
  return !others_first && context_.due(since + kStandStagger * rank_in(restarted_candidates(map, record)));
}

// A ballot that changes nothing finds out whether a record was chosen unbeknown to this node, or ends a wait.
bool ShardController::should_settle() {
  if (context_.local.leaving && !context_.local.draining) return false;
  if (proposer_.unsettled() || pauses.yield_overdue()) return true;
  return vacant_ && context_.due(rival_seen_ + kStandStagger) && settle_timer_.fire(context_);
}

// The node that would act on a FAIL collects its votes while the voters are still checking. It claims nothing
// until the FAIL has come.
bool ShardController::expects_change() {
  const Record* record = context_.home_record();
  if (!record || record->retired() || context_.self().leaving) return false;
  if (context_.led_record()) {
    return std::ranges::any_of(record->in_sync,
                               [this](const Member& member) { return detector_.expects_fail(member.node); });
  }
  if (!detector_.expects_fail(record->primary().node)) return false;
  const std::vector<const NodeEntry*> candidates = live_candidates(context_.map, *record);
  return !candidates.empty() && candidates.front() == &context_.self();
}

void ShardController::announce_candidacy(const Record& record) {
  context_.log({.kind = "stand",
                .text = fmt::format("shard {}: standing in epoch {}, to succeed {}", context_.home->value,
                                    proposer_.epoch().value, context_.map.name(record.primary().node)),
                .shard = context_.home,
                .node = context_.id,
                .epoch = proposer_.epoch()});
}

void ShardController::consider_ballot() {
  const Map& map = context_.map;
  const Record* record = context_.home_record();
  const std::optional<Change> change =
      change_to(record, make_epoch(map.top_ballot_number() + 1, *context_.home));
  const bool standing = change && record && change->record.tenure != record->tenure;
  const bool deposing = standing && vacant_ && !assignment_.founding();
  // A drain waits for every copy, so dropping one cannot wait for the drain.
  const bool blocked =
      change && pauses.yielding() && !pauses.yield_overdue() && keeps_every_copy(*record, change->record);
  const bool wanted = change && !blocked && (!deposing || my_turn_to_stand(*record));
  const bool settling = !wanted && !standing && should_settle();
  const bool early = !change && !settling && expects_change();

  if (proposer_.step() == Step::kVoting && !wanted && !settling && !early && !only_settling_) proposer_.end();
  if (!(wanted || settling || early) || !proposer_.may_begin()) return;
  if (early) QUORATE_PROBE("early_ballot");
  early_ = early;
  only_settling_ = settling;
  std::optional<Evidence> evidence;
  if (wanted && deposing) evidence = Evidence{record->primary(), *map.node(record->primary().node)};
  proposer_.begin(*context_.home, std::move(evidence));
  if (wanted && standing) announce_candidacy(*record);
}

bool ShardController::prepared_to_claim(Change& change, const Record* base) {
  if (change.needs_yield && yielded_ != base->epoch && !QUORATE_BROKEN("S9_drained")) {
    if (context_.due(next_yield_request_)) {
      context_.send(base->primary().node, YieldRequest{base->epoch});
      context_.wake_by(next_yield_request_ = context_.now + kAskAgain);
    }
    return false;
  }
  Record& record = change.record;
  const bool alone = record.in_sync.size() == 1 && context_.map.min_copies() > 1 && !record.alone;
  // A copy that puts itself into a record marks its log too. Of the many copies that a crash loop leaves, the
  // node then remembers the one that a record may name.
  const bool entering = base && !base->find(context_.self().copy);
  wants_mark_ = (alone || entering) && !record.has_no_slots();
  if (!wants_mark_) return true;
  // When a whole cluster goes down, some copy is the last. If it wrote the others out at once, the restart
  // would rest on its disk alone. Such a record takes no writes, so little is lost by making sure.
  if (base && base->in_sync.size() > 1 && !entering) {
    if (std::exchange(lonely_in_, base->epoch) != base->epoch) lonely_since_ = context_.now;
    if (!context_.due(lonely_since_ + context_.options.suspect_after())) return false;
  }
  const replication::PauseId mark = pauses.mark_alone();
  if (alone) record.alone = mark;
  return bool(mark);
}

void ShardController::decide() {
  const Record* base = proposer_.base();
  const bool base_in_doubt = base && base != context_.home_record();
  std::optional<Change> change = change_to(base, proposer_.epoch());
  // A primary yields only under a record that it knows to be chosen, and a copy needs a View to be held.
  if (change && base_in_doubt && (change->needs_yield || !context_.home_record())) change.reset();
  if (!change && base && (base_in_doubt || proposer_.unsettled() || pauses.yield_overdue())) {
    QUORATE_PROBE("ballot_settles");
    change = confirm(context_.map, *base, context_.self());
  } else if (!change) {
    if (!early_ || !expects_change()) proposer_.end();
    return;
  } else if (!prepared_to_claim(*change, base)) {
    return;
  }
  events_ = std::move(change->events);
  pending.claimed(change->record);
  proposer_.claim(std::move(change->record));
}

void ShardController::finish_ballot() {
  if (proposer_.step() != Step::kChosen) return;
  const Record& record = proposer_.claimed();
  proposer_.publish(std::exchange(events_, {}));
  announcer_.chosen(record);
  context_.learn(record);
}

// A primary that is being drained asks its first heir to stand.
void ShardController::offer_hand_over(const Record& record) {
  if (!context_.local.draining || !context_.due(next_offer_)) return;
  const std::vector<const NodeEntry*> candidates = live_candidates(context_.map, record);
  if (candidates.empty() || !candidates.front()->staying()) return;
  context_.send(candidates.front()->id, Succeed{record.tenure});
  context_.wake_by(next_offer_ = context_.now + 4 * kAskAgain);
}

void ShardController::turn() {
  const Record* record = context_.home_record();
  proposer_.check();
  if (proposer_.step() != Step::kIdle && context_.home != shard_of(proposer_.epoch())) proposer_.end();
  pending.review(proposer_.unsettled());

  const Tenure vacant =
      record && deposable(context_.map, *record) && !context_.led_record() ? record->tenure : Tenure();
  if (std::exchange(vacant_, vacant) != vacant) {
    vacant_since_ = context_.now;
    settle_timer_.start(context_.now + context_.options.node_timeout + context_.jittered(kStandStagger), 2s,
                        8s);
  }

  if (vacant_ && proposer_.step() != Step::kIdle && std::exchange(early_, false)) announce_candidacy(*record);

  wants_mark_ = false;
  if (proposer_.step() == Step::kDeciding) decide();
  const bool news = revision_.changed(context_.map);
  if (context_.home &&
      (proposer_.step() == Step::kIdle || (proposer_.step() == Step::kVoting && (news || early_))))
    consider_ballot();
  pauses.review(record, wants_mark_ || proposer_.unsettled());
  if (context_.led_record()) offer_hand_over(*record);
  if (vacant_ && proposer_.step() != Step::kIdle && !only_settling_ && context_.due(next_candidacy_)) {
    context_.send(context_.shard_peers(), Candidacy{vacant_});
    context_.wake_by(next_candidacy_ = context_.now + kAskAgain);
  }
  proposer_.repeat();
}

}  // namespace quorate::cluster
