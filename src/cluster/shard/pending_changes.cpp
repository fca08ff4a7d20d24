#include "cluster/shard/pending_changes.h"

#include "base/testing.h"

namespace quorate::cluster {
namespace {

constexpr Duration kAdmitPatience = 500ms;
constexpr Duration kEvictionLasts = 3s;  // The copy repeats its reports while their reasons last.
constexpr Duration kAbdicationLasts = 3s;
constexpr Duration kStagePatience = 5s;

}  // namespace

bool PendingChanges::leads(Tenure tenure) {
  const Record* record = context_.led_record();
  const Tenure led = record ? record->tenure : Tenure();
  if (pending_.tenure != led) {
    pending_ = {.tenure = led};
    context_.local.abdicated = {};
  }
  return record && tenure == led;
}

void PendingChanges::on(const replication::Admit& admit) {
  if (!leads(admit.tenure)) return;
  std::erase_if(pending_.evictions,
                [&](const Eviction& eviction) { return eviction.wish.copy == admit.member.copy; });
  if (std::ranges::find(pending_.admissions, admit.member, &Admission::member) != pending_.admissions.end())
    return;
  pending_.admissions.push_back({admit.member, context_.now + kAdmitPatience});
}

void PendingChanges::on(const replication::Evict& evict) {
  if (!leads(evict.tenure)) return;
  if (!context_.local.status->disk_failing) context_.local.abdicated = {};
  std::erase_if(pending_.evictions,
                [&](const Eviction& eviction) { return eviction.wish.copy == evict.copy; });
  pending_.evictions.push_back({{evict.copy, evict.reason}, context_.now + kEvictionLasts});
}

void PendingChanges::on(const replication::Abdicate& abdicate) {
  if (!leads(abdicate.tenure)) return;
  QUORATE_PROBE("abdicated");
  context_.local.abdicated = abdicate.tenure;
  pending_.abdicated_until = context_.now + kAbdicationLasts;
}

void PendingChanges::on(const replication::TransferEnded& ended) {
  if (leads(ended.tenure)) (ended.copied ? pending_.drop_move : pending_.abandon_move) = ended.id;
}

void PendingChanges::on(const Sender&, const BeginMove& begin) {
  const Record* record = context_.led_record();
  if (!record || !leads(record->tenure) || record->epoch != begin.epoch) return;
  pending_.directed = begin.epoch;
  pending_.begin_move = Move{MoveId(context_.random.nonzero()), begin.slots, begin.target};
}

void PendingChanges::on(const Sender&, const Retire& retire) {
  const Record* record = context_.led_record();
  if (!record || !leads(record->tenure) || record->epoch != retire.epoch) return;
  pending_.directed = retire.epoch;
  pending_.retire = true;
}

void PendingChanges::on(const Sender& from, const Quit& quit) {
  context_.learn(quit.entry);
  const Record* record = context_.led_record();
  if (!record || !leads(record->tenure) || context_.map.node(quit.entry.id)->shard == context_.home) return;
  const bool claimed = std::ranges::any_of(pending_.admissions, [&](const Admission& admission) {
    return admission.claimed && admission.member.node == quit.entry.id;
  });
  if (claimed) QUORATE_PROBE("quit_during_admission");
  if (!claimed && !record->find(quit.entry.id)) context_.reply(from, Released{quit.nonce, *record});
}

std::optional<Member> PendingChanges::admissible(const replication::Member& member) const {
  const NodeEntry* entry = context_.map.node(member.node);
  const bool evicted = std::ranges::any_of(
      pending_.evictions, [&](const Eviction& eviction) { return eviction.wish.copy == member.copy; });
  if (!entry || evicted || entry->copy != member.copy || !entry->staying() || entry->disk_failing ||
      entry->shard != context_.home)
    return std::nullopt;
  return entry->member();
}

WantedChanges PendingChanges::wanted_changes() const {
  WantedChanges wanted_changes{.begin_move = pending_.begin_move,
                               .drop_move = pending_.drop_move,
                               .abandon_move = pending_.abandon_move,
                               .retire = pending_.retire,
                               .may_stage = context_.local.status->on_disk};
  for (const Eviction& eviction : pending_.evictions) wanted_changes.evict.push_back(eviction.wish);
  for (const Admission& admission : pending_.admissions) {
    if (const auto member = admissible(admission.member)) wanted_changes.admit.push_back(*member);
  }
  return wanted_changes;
}

void PendingChanges::claimed(const Record& record) {
  for (Admission& admission : pending_.admissions)
    admission.claimed |= record.find(admission.member.copy) != nullptr;
}

void PendingChanges::review_move(const Record& record) {
  if (record.epoch != pending_.directed) {
    pending_.begin_move.reset();
    pending_.retire = false;
  }
  if (!record.outgoing || record.outgoing->dropped) return;
  const Move& move = *record.outgoing;
  const Record* target = context_.map.record(move.peer);
  if (target && target->incoming && target->incoming->id == move.id) return;
  if (std::exchange(pending_.unstaged, move.id) != move.id)
    pending_.unstaged_until = context_.now + kStagePatience;
  if (context_.due(pending_.unstaged_until)) pending_.abandon_move = move.id;
}

void PendingChanges::review(bool unsettled) {
  const Record* record = context_.led_record();
  if (!leads(record ? record->tenure : Tenure())) return;
  std::erase_if(pending_.admissions, [&](const Admission& admission) {
    const bool open = admission.claimed
                          ? unsettled && !QUORATE_BROKEN("S2_settled")
                          : !record->find(admission.member.copy) &&
                                (admissible(admission.member) || !context_.due(admission.until));
    if (!open) context_.out.orders.emplace_back(replication::Settled{admission.member.copy});
    return !open;
  });
  std::erase_if(pending_.evictions, [&](const Eviction& eviction) { return context_.due(eviction.until); });
  if (context_.local.abdicated && context_.due(pending_.abdicated_until)) context_.local.abdicated = {};
  review_move(*record);
}

}  // namespace quorate::cluster
