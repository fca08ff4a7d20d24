#include "cluster/shard/pending_changes.h"

#include "base/testing.h"

namespace quorate::cluster {
namespace {

bool waits_for(const Record& record, const auto& copy_or_node) {
  return record.find(copy_or_node) || record.logged_by(copy_or_node);
}

}  // namespace

void PendingChanges::follow_tenure() {
  const Tenure led = map_.led_tenure();
  if (pending_.tenure == led) return;
  pending_ = {.tenure = led};
  abdicated_ = {};
}

void PendingChanges::on(const replication::Admit& admit) {
  follow_tenure();
  if (!leads(admit.tenure)) return;
  std::erase_if(pending_.evictions,
                [&](const Eviction& eviction) { return eviction.wish.copy == admit.member.copy; });
  if (std::ranges::find(pending_.admissions, admit.member, &Admission::member) != pending_.admissions.end())
    return;
  pending_.admissions.push_back({admit.member, admit.logs, timers_.now()});
}

void PendingChanges::on(const replication::Evict& evict) {
  follow_tenure();
  if (!leads(evict.tenure)) return;
  if (!assignment_.status()->disk_failing && !evict.early) abdicated_ = {};
  std::erase_if(pending_.evictions, [&](const Eviction& eviction) {
    return eviction.wish.copy == evict.copy && eviction.wish.early.has_value() == evict.early.has_value();
  });
  const Duration lasts = evict.early ? timing_.early_eviction_lasts : timing_.eviction_lasts;
  pending_.evictions.push_back({{evict.copy, evict.reason, evict.early}, timers_.now() + lasts});
}

void PendingChanges::on(const replication::Abdicate& abdicate) {
  follow_tenure();
  if (!leads(abdicate.tenure)) return;
  QUORATE_PROBE("abdicated");
  abdicated_ = abdicate.tenure;
  pending_.abdicated_until = timers_.now() + timing_.abdication_lasts;
}

void PendingChanges::on(const replication::Laid& laid) {
  follow_tenure();
  pending_.laid |= leads(laid.tenure);
}

void PendingChanges::on(const Sender& from, const Quit& quit) {
  learner_.learn(quit.entry);
  follow_tenure();
  const Record* record = map_.led_record();
  if (!record || map_.node(quit.entry.id)->shard == map_.home) return;
  const bool claimed = std::ranges::any_of(pending_.admissions, [&](const Admission& admission) {
    return admission.claimed && admission.member.node == quit.entry.id;
  });
  if (claimed) QUORATE_PROBE("quit_during_admission");
  if (!claimed && !waits_for(*record, quit.entry.id)) outbox_.reply(from, Released{quit.nonce, *record});
}

std::optional<Member> PendingChanges::admissible(const Admission& admission) const {
  const replication::Member& member = admission.member;
  const NodeEntry* entry = map_.node(member.node);
  const bool evicted = std::ranges::any_of(
      pending_.evictions, [&](const Eviction& eviction) { return eviction.wish.copy == member.copy; });
  if (!entry || evicted || !entry->staying() || entry->disk_failing || entry->resealing ||
      entry->shard != map_.home)
    return std::nullopt;
  const bool holds_it = admission.logs ? entry->logs_as(member.copy) : entry->copy == member.copy;
  return holds_it ? std::optional(Member{entry->id, member.copy, entry->version}) : std::nullopt;
}

WantedChanges PendingChanges::wanted_changes() const {
  WantedChanges wanted_changes{.replicas_stand_by = cold_start_.replicas_stand_by(), .laid = pending_.laid};
  for (const Eviction& eviction : pending_.evictions) wanted_changes.evict.push_back(eviction.wish);
  for (const Admission& admission : pending_.admissions) {
    const std::optional<Member> member = admissible(admission);
    if (member && admission.logs) wanted_changes.logger = member;
    if (member && !admission.logs) wanted_changes.admit.push_back(*member);
  }
  moves_.add_wishes(wanted_changes);
  return wanted_changes;
}

void PendingChanges::claimed(const Record& record) {
  for (Admission& admission : pending_.admissions) {
    if (!admission.claimed && waits_for(record, admission.member.copy)) admission.claimed = proposer_.epoch();
  }
  moves_.claimed(record);
}

void PendingChanges::review(bool unsettled) {
  follow_tenure();
  const Record* record = map_.led_record();
  cold_start_.tell_primary();
  moves_.turn();
  if (!record) return;
  for (const Admission& admission : pending_.admissions) {
    if (admission.claimed && !waits_for(*record, admission.member.copy))
      cold_start_.end_if_forgettable(admission.claimed);
  }
  std::erase_if(pending_.admissions, [&](const Admission& admission) {
    // Replies wait for the joiner meanwhile, and with no votes nothing could declare it FAIL.
    const Instant until =
        admission.since + (admissible(admission)
                               ? timing_.claim_patience + allowance_for_voters(proposer_, timing_)
                               : timing_.admit_patience);
    const bool open = admission.claimed
                          ? unsettled && !QUORATE_BROKEN("S2_settled")
                          : !waits_for(*record, admission.member.copy) && !timers_.reached_or_wake(until);
    if (!open) orders_.add(replication::Settled{admission.member.copy, record->epoch});
    return !open;
  });
  std::erase_if(pending_.evictions,
                [&](const Eviction& eviction) { return timers_.reached_or_wake(eviction.until); });
  if (abdicated_ && timers_.reached_or_wake(pending_.abdicated_until)) abdicated_ = {};
}

}  // namespace quorate::cluster
