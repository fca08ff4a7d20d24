#include "cluster/shard/keeper.h"

#include <fmt/format.h>

#include "base/testing.h"
#include "cluster/shard/succession.h"

namespace quorate::cluster {
namespace {

constexpr Duration kStandStagger = 200ms;
constexpr Duration kLiveCopiesFirst = 1500ms;  // A restarted node waits so long for copies that may be alive.
constexpr Duration kInvitationLasts = 3s;
constexpr Duration kAskAgain = 50ms;

using Step = Ballot::Step;

bool keeps_every_copy(const Record& before, const Record& after) {
  return std::ranges::all_of(before.in_sync, [&](const Member& member) { return after.find(member.copy); });
}

}  // namespace

void Keeper::on(const Sender&, const Succeed& succeed) {
  if (context_.self().staying()) succeed_ = {succeed.tenure, context_.now + kInvitationLasts};
}

void Keeper::on(const Sender&, const Revive& revive) {
  revive_ = {revive.tenure, context_.now + kInvitationLasts};
}

void Keeper::on(const Sender& from, const YieldRequest& request) {
  const Record* record = context_.led_record();
  if (!record || record->epoch != request.epoch || !record->find(from.node)) return;
  if (!ballot_.unsettled()) holds.yield_to(from.node, *record);
}

// Only for a while, since the sender may be one that can send but not hear.
void Keeper::on(const Sender&, const Standing& standing) {
  if (standing.tenure == vacant_) rival_seen_ = std::min(context_.now, vacant_since_ + kLiveCopiesFirst);
}

bool Keeper::invited(const Invitation& invitation, const Record& record) {
  return invitation.tenure == record.tenure && !context_.due(invitation.until);
}

std::optional<Change> Keeper::change_to(const Record* base, Epoch epoch) {
  const Map& map = context_.map;
  const NodeEntry& self = context_.self();
  if (self.leaving && !self.draining) return std::nullopt;  // The whole cluster may be stopping.
  if (home_.founding() && self.activity == NodeEntry::Activity::kRunning)
    return found(map, base, self, epoch);
  if (!base || base->retired()) return std::nullopt;

  const Record* chosen = context_.led_record();
  const bool acting = chosen && base->led_by(self.copy) && base->tenure == chosen->tenure;
  if (acting) return change_as_primary(map, *base, requests.wishes(), epoch);
  if (QUORATE_BROKEN("S9_tenure") && chosen) return change_as_primary(map, *chosen, requests.wishes(), epoch);
  if (self.leaving) return std::nullopt;
  if (auto change = take_over(map, *base, self, epoch)) return change;
  if (invited(succeed_, *base)) return succeed(map, *base, self, epoch);
  const bool own_data = context_.local.status->shard.value_or(base->shard()) == base->shard();
  const bool at_rest =
      self.activity == NodeEntry::Activity::kRunning || self.activity == NodeEntry::Activity::kWaiting;
  if (invited(revive_, *base) && own_data && at_rest) return revive(map, *base, self, epoch);
  return std::nullopt;
}

bool Keeper::my_turn_to_stand(const Record& record) {
  const Map& map = context_.map;
  const auto rank_in = [this](const std::vector<const NodeEntry*>& heirs) {
    return std::ranges::find(heirs, &context_.self()) - heirs.begin();
  };
  const std::vector<const NodeEntry*> live = live_heirs(map, record);
  const Instant since = ballot_.step() == Step::kIdle ? std::max(vacant_since_, rival_seen_) : vacant_since_;
  if (record.find(context_.self().copy)) return context_.due(since + kStandStagger * rank_in(live));
  const bool others_first = !live.empty() && !context_.due(vacant_since_ + kLiveCopiesFirst);
  return !others_first && context_.due(since + kStandStagger * rank_in(restarted_heirs(map, record)));
}

// A ballot that changes nothing finds out whether a record was chosen unbeknown to this node, or ends a wait.
bool Keeper::should_settle() {
  if (context_.local.leaving && !context_.local.draining) return false;
  if (ballot_.unsettled() || holds.yield_overdue()) return true;
  return vacant_ && context_.due(rival_seen_ + kStandStagger) && settle_timer_.fire(context_);
}

// The node that would act on a FAIL collects its votes while the voters are still checking. It claims nothing
// until the FAIL has come.
bool Keeper::expects_change() {
  const Record* record = context_.home_record();
  if (!record || record->retired() || context_.self().leaving) return false;
  if (context_.led_record()) {
    return std::ranges::any_of(record->in_sync,
                               [this](const Member& member) { return detector_.expects_fail(member.node); });
  }
  if (!detector_.expects_fail(record->primary().node)) return false;
  const std::vector<const NodeEntry*> heirs = live_heirs(context_.map, *record);
  return !heirs.empty() && heirs.front() == &context_.self();
}

void Keeper::announce_standing(const Record& record) {
  context_.log({.kind = "stand",
                .text = fmt::format("shard {}: standing in epoch {}, to succeed {}", context_.home->value,
                                    ballot_.epoch().value, context_.map.name(record.primary().node)),
                .shard = context_.home,
                .node = context_.id,
                .epoch = ballot_.epoch()});
}

void Keeper::consider_ballot() {
  const Map& map = context_.map;
  const Record* record = context_.home_record();
  const std::optional<Change> change = change_to(record, make_epoch(map.top_round() + 1, *context_.home));
  const bool standing = change && record && change->record.tenure != record->tenure;
  const bool deposing = standing && vacant_ && !home_.founding();
  // A drain waits for every copy, so dropping one cannot wait for the drain.
  const bool blocked =
      change && holds.yielding() && !holds.yield_overdue() && keeps_every_copy(*record, change->record);
  const bool wanted = change && !blocked && (!deposing || my_turn_to_stand(*record));
  const bool settling = !wanted && !standing && should_settle();
  const bool early = !change && !settling && expects_change();

  if (ballot_.step() == Step::kVoting && !wanted && !settling && !early && !only_settling_) ballot_.end();
  if (!(wanted || settling || early) || !ballot_.may_begin()) return;
  if (early) QUORATE_PROBE("early_ballot");
  early_ = early;
  only_settling_ = settling;
  std::optional<Evidence> evidence;
  if (wanted && deposing) evidence = Evidence{record->primary(), *map.node(record->primary().node)};
  ballot_.begin(*context_.home, std::move(evidence));
  if (wanted && standing) announce_standing(*record);
}

bool Keeper::prepared_to_claim(Change& change, const Record* base) {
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
  wants_mark_ = (alone || entering) && !record.bare();
  if (!wants_mark_) return true;
  // When a whole cluster goes down, some copy is the last. If it wrote the others out at once, the restart
  // would rest on its disk alone. Such a record takes no writes, so little is lost by making sure.
  if (base && base->in_sync.size() > 1 && !entering) {
    if (std::exchange(lonely_in_, base->epoch) != base->epoch) lonely_since_ = context_.now;
    if (!context_.due(lonely_since_ + context_.options.suspect_after())) return false;
  }
  const replication::HoldId mark = holds.mark_alone();
  if (alone) record.alone = mark;
  return bool(mark);
}

void Keeper::decide() {
  const Record* base = ballot_.base();
  const bool base_in_doubt = base && base != context_.home_record();
  std::optional<Change> change = change_to(base, ballot_.epoch());
  // A primary yields only under a record that it knows to be chosen, and a copy needs a View to be held.
  if (change && base_in_doubt && (change->needs_yield || !context_.home_record())) change.reset();
  if (!change && base && (base_in_doubt || ballot_.unsettled() || holds.yield_overdue())) {
    QUORATE_PROBE("ballot_settles");
    change = confirm(context_.map, *base, context_.self());
  } else if (!change) {
    if (!early_ || !expects_change()) ballot_.end();
    return;
  } else if (!prepared_to_claim(*change, base)) {
    return;
  }
  events_ = std::move(change->events);
  requests.claimed(change->record);
  ballot_.claim(std::move(change->record));
}

void Keeper::finish_ballot() {
  if (ballot_.step() != Step::kChosen) return;
  const Record& record = ballot_.claimed();
  ballot_.publish(std::exchange(events_, {}));
  herald_.chosen(record);
  context_.learn(record);
}

// A primary that is being drained asks its first heir to stand.
void Keeper::offer_hand_over(const Record& record) {
  if (!context_.local.draining || !context_.due(next_offer_)) return;
  const std::vector<const NodeEntry*> heirs = live_heirs(context_.map, record);
  if (heirs.empty() || !heirs.front()->staying()) return;
  context_.send(heirs.front()->id, Succeed{record.tenure});
  context_.wake_by(next_offer_ = context_.now + 4 * kAskAgain);
}

void Keeper::turn() {
  const Record* record = context_.home_record();
  ballot_.check();
  if (ballot_.step() != Step::kIdle && context_.home != shard_of(ballot_.epoch())) ballot_.end();
  requests.review(ballot_.unsettled());

  const Tenure vacant =
      record && deposable(context_.map, *record) && !context_.led_record() ? record->tenure : Tenure();
  if (std::exchange(vacant_, vacant) != vacant) {
    vacant_since_ = context_.now;
    settle_timer_.start(context_.now + context_.options.node_timeout + context_.jittered(kStandStagger), 2s,
                        8s);
  }

  if (vacant_ && ballot_.step() != Step::kIdle && std::exchange(early_, false)) announce_standing(*record);

  wants_mark_ = false;
  if (ballot_.step() == Step::kDeciding) decide();
  const bool news = revision_.changed(context_.map);
  if (context_.home &&
      (ballot_.step() == Step::kIdle || (ballot_.step() == Step::kVoting && (news || early_))))
    consider_ballot();
  holds.review(record, wants_mark_ || ballot_.unsettled());
  if (context_.led_record()) offer_hand_over(*record);
  if (vacant_ && ballot_.step() != Step::kIdle && !only_settling_ && context_.due(next_standing_)) {
    context_.send(context_.mates(), Standing{vacant_});
    context_.wake_by(next_standing_ = context_.now + kAskAgain);
  }
  ballot_.repeat();
}

}  // namespace quorate::cluster
