#include "cluster/shard/pending_changes.h"

#include <fmt/format.h>

#include <bit>

#include "base/testing.h"
#include "cluster/state/doubt.h"
#include "cluster/state/succession.h"

namespace quorate::cluster {
namespace {

constexpr unsigned kTries = 4;  // Of offers to a target, before the path to it is doubted.

bool waits_for(const Record& record, const auto& copy_or_node) {
  return record.find(copy_or_node) || record.logged_by(copy_or_node);
}

}  // namespace

void PendingChanges::follow_tenure() {
  const Record* record = map_.led_record();
  const Tenure led = record ? record->tenure : Tenure();
  if (pending_.tenure == led) return;
  pending_ = {.tenure = led};
  abdicated_ = {};
}

// Slow voters must not be taken for absent ones, or every try would be given up.
Duration PendingChanges::slowness() const {
  return 2 * std::min(proposer_.vote_time(), timing_.save_hung_after);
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

void PendingChanges::on(const replication::TransferEnded& ended) {
  follow_tenure();
  if (!leads(ended.tenure)) return;
  (ended.copied ? pending_.drop_move : pending_.abandon_move) = ended.id;
  if (ended.copied) pending_.drop_until = timers_.now() + timing_.claim_patience + slowness();
  go_round_target(ended);
}

// The path to its primary may be blocked, so another copy is asked to lead. The cause may lie elsewhere, so
// each request waits twice as long as the last.
void PendingChanges::go_round_target(const replication::TransferEnded& ended) {
  const std::optional<Move>& move = map_.led_record()->outgoing;
  const Record* target = move && move->id == ended.id ? map_.record(move->peer) : nullptr;
  if (!target) return;
  unsigned& failures = pending_.unreached[move->peer];
  failures = ended.unreached ? failures + 1 : 0;
  if (failures < kTries || !std::has_single_bit(failures)) return;
  const std::vector<const NodeEntry*> candidates = live_candidates(map_, *target);
  if (candidates.empty()) return;
  const std::size_t turn = std::countr_zero(failures / kTries);
  outbox_.send(candidates[turn % candidates.size()]->id, Succeed{target->tenure});
}

std::optional<Vitals::Problem> PendingChanges::problem() const {
  const Record* record = map_.led_record();
  if (!record || !leads(record->tenure)) return std::nullopt;
  for (const auto& [shard, failures] : pending_.unreached) {
    const auto share = std::ranges::find(map_.goal().shares, shard, &Goal::Share::shard);
    if (failures < kTries || share == map_.goal().shares.end() || (share->slots & record->slots).empty())
      continue;
    return Vitals::Problem{"stalled",
                           fmt::format("cannot move slots to shard {}, whose primary takes no offer "
                                       "of them. Check the path to that node's bus port, for TCP",
                                       shard.value)};
  }
  return std::nullopt;
}

void PendingChanges::on(const Sender&, const BeginMove& begin) {
  follow_tenure();
  const Record* record = map_.led_record();
  if (!record || record->epoch != begin.epoch) return;
  pending_.directed = begin.epoch;
  pending_.begin_move = Move{MoveId(random_.nonzero()), begin.slots, begin.target};
}

void PendingChanges::on(const Sender&, const Retire& retire) {
  follow_tenure();
  const Record* record = map_.led_record();
  if (!record || record->epoch != retire.epoch) return;
  pending_.directed = retire.epoch;
  pending_.retire = true;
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

void PendingChanges::on(const Sender& from, const StandBy& stand_by) {
  follow_tenure();
  if (leads(stand_by.tenure)) pending_.standing_by[stand_by.copy] = from.roll;
}

// Two copies stay in sync though no datagram passes between them. Some voter reaches both, or one is FAIL.
const NodeId& PendingChanges::next_detour() { return map_.roll().seats[detours_++ % map_.seats()].node; }

void PendingChanges::tell_primary() {
  const Record* record = map_.home_record();
  if (!record || !record->find(map_.self().copy) || !in_question(map_, *record) ||
      !timers_.reached_or_wake(next_word_))
    return;
  const StandBy word{record->tenure, map_.self().copy};
  outbox_.send(record->primary().node, word);
  outbox_.send_by_way_of(next_detour(), record->primary().node, word);
  timers_.wake_by(next_word_ = timers_.now() + timing_.ask_again);
}

// R5. The joiner may have been admitted, and have taken over, in records that the voters have since
// forgotten.
void PendingChanges::end_if_claim_may_be_forgotten(const Record& record) {
  // A record from after a cold renewal can arrive before its roll.
  const auto before_cold_renewal = [&](std::uint64_t claimed) {
    const std::uint64_t cold_from = map_.roll().cold_from;
    if (cold_from == 0) return claimed < million_of(map_.top_ballot_number());
    return claimed < cold_from || claimed + kLeastColdStep <= ballot_number_of(record.epoch);
  };
  const bool in_doubt = std::ranges::any_of(pending_.admissions, [&](const Admission& admission) {
    return admission.claimed && !waits_for(record, admission.member.copy) &&
           before_cold_renewal(ballot_number_of(admission.claimed));
  });
  if (in_doubt && !std::exchange(pending_.ending, true))
    orders_.add(replication::StartAnew{map_.self().copy});
}

const Record* PendingChanges::source_with_drop() const {
  const std::optional<Move>& move = map_.led_record()->incoming;
  const Record* source = move ? map_.record(move->peer) : nullptr;
  return source && source->outgoing && source->outgoing->id == move->id && source->outgoing->dropped
             ? source
             : nullptr;
}

// If the roll is lost, any one of them may be all that is left to say who has taken writes for the range.
std::vector<NodeId> PendingChanges::awaited_savers() const {
  std::vector<NodeId> awaited;
  const Record* source = source_with_drop();
  if (!source) return awaited;
  for (const Member& member : map_.led_record()->in_sync) {
    const NodeEntry* entry = map_.node(member.node);
    const bool saved = pending_.saved_drop == source->outgoing->id && pending_.savers.contains(member.node);
    if (entry && entry->can_vote && !saved) awaited.push_back(member.node);
  }
  return awaited;
}

void PendingChanges::ask_savers() {
  const std::vector<NodeId> awaited = awaited_savers();
  if (awaited.empty()) return;
  const Record& source = *source_with_drop();
  if (std::exchange(pending_.saved_drop, source.outgoing->id) != source.outgoing->id) {
    pending_.savers.clear();
    pending_.savers_due = timers_.now() + timing_.claim_patience + slowness();
  } else if (timers_.reached_or_wake(pending_.ask_savers_at)) {
    const NodeId& via = next_detour();
    for (const NodeId& node : awaited) {
      if (node != map_.id && via != map_.id && via != node)
        outbox_.send_by_way_of(via, node, SaveDrop{source, via});
    }
  } else {
    return;
  }
  outbox_.send(awaited, SaveDrop{source});
  timers_.wake_by(pending_.ask_savers_at = timers_.now() + timing_.ask_again);
}

void PendingChanges::on(const Sender& from, const DropSaved& saved) {
  if (saved.move == pending_.saved_drop) pending_.savers.insert(from.node);
}

std::optional<Member> PendingChanges::admissible(const Admission& admission) const {
  const replication::Member& member = admission.member;
  const NodeEntry* entry = map_.node(member.node);
  const bool evicted = std::ranges::any_of(
      pending_.evictions, [&](const Eviction& eviction) { return eviction.wish.copy == member.copy; });
  if (!entry || evicted || !entry->staying() || entry->disk_failing || entry->shard != map_.home)
    return std::nullopt;
  const bool holds_it = admission.logs ? entry->logs_as(member.copy) : entry->copy == member.copy;
  return holds_it ? std::optional(Member{entry->id, member.copy, entry->version}) : std::nullopt;
}

WantedChanges PendingChanges::wanted_changes() const {
  WantedChanges wanted_changes{.begin_move = pending_.begin_move,
                               .drop_move = pending_.drop_move,
                               .abandon_move = pending_.abandon_move,
                               .retire = pending_.retire,
                               .may_stage = assignment_.status()->on_disk};
  for (const Eviction& eviction : pending_.evictions) wanted_changes.evict.push_back(eviction.wish);
  for (const Admission& admission : pending_.admissions) {
    const std::optional<Member> member = admissible(admission);
    if (member && admission.logs) wanted_changes.logger = member;
    if (member && !admission.logs) wanted_changes.admit.push_back(*member);
  }
  // The range is stopped meanwhile. So a slow copy goes, if it can be spared, and a joiner comes afterwards.
  const std::vector<NodeId> awaited = awaited_savers();
  const Record* source = source_with_drop();
  wanted_changes.may_add = awaited.empty();
  if (source && awaited.empty()) wanted_changes.admit.clear();
  if (source && pending_.saved_drop == source->outgoing->id && timers_.reached(pending_.savers_due)) {
    for (const NodeId& node : awaited) {
      wanted_changes.evict.push_back({map_.led_record()->find(node)->copy, "it is slow to save its map",
                                      replication::Symptom::kSlowDisk});
    }
  }
  wanted_changes.replicas_stand_by =
      !pending_.ending &&
      std::ranges::all_of(map_.led_record()->in_sync | std::views::drop(1), [&](const Member& member) {
        const auto said = pending_.standing_by.find(member.copy);
        return said != pending_.standing_by.end() && said->second == map_.roll().number;
      });
  return wanted_changes;
}

void PendingChanges::claimed(const Record& record) {
  for (Admission& admission : pending_.admissions) {
    if (!admission.claimed && waits_for(record, admission.member.copy)) admission.claimed = proposer_.epoch();
  }
  if (record.outgoing && record.outgoing->dropped && !QUORATE_BROKEN("S15_claimed"))
    pending_.drop_until = kNever;
}

void PendingChanges::review_move(const Record& record) {
  if (record.epoch != pending_.directed) {
    pending_.begin_move.reset();
    pending_.retire = false;
  }
  if (!record.outgoing || record.outgoing->dropped) return;
  const Move& move = *record.outgoing;
  // The range is stopped, and the voters are out of reach. No one else may claim its drop.
  if (pending_.drop_move == move.id && timers_.reached_or_wake(pending_.drop_until)) {
    QUORATE_PROBE("drop_withdrawn");
    pending_.abandon_move = std::exchange(pending_.drop_move, {});
    assignment_.withdraw(move.id);
    timers_.wake_by(timers_.now());
  }
  const Record* target = map_.record(move.peer);
  if (target && target->incoming && target->incoming->id == move.id) return;
  if (std::exchange(pending_.unstaged, move.id) != move.id)
    pending_.unstaged_until = timers_.now() + timing_.stage_patience + 2 * slowness();
  if (timers_.reached_or_wake(pending_.unstaged_until)) pending_.abandon_move = move.id;
}

void PendingChanges::review(bool unsettled) {
  follow_tenure();
  const Record* record = map_.led_record();
  if (!record) return tell_primary();
  end_if_claim_may_be_forgotten(*record);
  std::erase_if(pending_.admissions, [&](const Admission& admission) {
    // Replies wait for the joiner meanwhile, and with no votes nothing could declare it FAIL.
    const Instant until = admission.since + (admissible(admission) ? timing_.claim_patience + slowness()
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
  review_move(*record);
  ask_savers();
}

}  // namespace quorate::cluster
