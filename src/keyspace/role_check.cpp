#include "keyspace/role_check.h"

#include <functional>

#include "base/testing.h"

namespace quorate::standby {

RoleCheck::RoleCheck(Pairings stored, SlotSet slots, feed::Lineage recovery, bool vouched_for,
                     const SlotSet& incoming)
    : stored_(std::move(stored)), slots_(std::move(slots)), recovery_(recovery), known_(stored_) {
  if (!vouched_for && !QUORATE_BROKEN("B11_start")) {
    const auto is_stamped = [&](const Pairing& slot) { return slot.checked_after == recovery_; };
    recovered_ = recovery_ && stored_.where(is_stamped, slots_).empty();
    unanswered_ = recovered_ ? slots_ : paired();
    // Their last owner may have given them up before this node started.
    if (!QUORATE_BROKEN("B11_incoming"))
      unanswered_ = unanswered_ | stored_.where(std::mem_fn(&Pairing::heeds_peer), incoming);
  }
  if (recovered_ && !QUORATE_BROKEN("B12_behind"))
    known_.change(slots_, [](Pairing& slot) { slot.behind = slot.is_standby(); });
  stamp();
}

void RoleCheck::follow(const Pairings& stored, const SlotSet& slots) {
  SlotSet changed = SlotSet::all() - slots;
  for (const auto& row : stored.of(slots))
    changed = changed | stored_.where([&](const Pairing& before) { return before != row.value; }, row.slots);
  known_.take(stored, changed);
  handed_at_.set(changed, std::nullopt);
  stored_ = stored;
  unanswered_ = unanswered_ - (slots_ - slots);
  slots_ = slots;
  stamp();
}

void RoleCheck::recall(const Pairing& usual, bool is_empty) {
  // Other shards may have heard of a promotion while this one was down.
  if (!usual.is_source() && !QUORATE_BROKEN("B11_siblings")) {
    known_.change(known_.where([&](const Pairing& slot) { return slot.peer == usual.peer; }, unchecked()),
                  [&](Pairing& slot) { promise(slot, usual.promised); });
  }
  if (!recovery_) return;
  const SlotSet unpaired = known_.where([](const Pairing& slot) { return !slot.peer; }, slots_);
  recovered_ |= !unpaired.empty();
  if (!recovered_) return;
  unanswered_ = unanswered_ | unpaired;
  // A copy from after the pairing began has no keys that are its own alone.
  const bool is_of_pair =
      !stored_.where([&](const Pairing& slot) { return slot.peer == usual.peer; }).empty();
  known_.change(unanswered_ & slots_,
                [&](Pairing& slot) { catch_up_with_cluster(slot, usual, is_empty || is_of_pair); });
  stamp();
}

void RoleCheck::hear(const Report& peer, Side side, feed::Lineage lineage) {
  const SlotSet answered = known_.where(
      [&](const Pairing& slot) { return slot.peer == peer.side || QUORATE_BROKEN("B11_stranger"); },
      peer.slots & unanswered_ & slots_);
  for (const auto& row : peer.pairings.of(recovered_ ? answered : SlotSet())) {
    if (row.value.peer == side)
      known_.change(row.slots, [&](Pairing& slot) { catch_up_with_peer(slot, row.value); });
  }
  meet(known_, handed_at_, slots_, side, lineage, peer);
  unanswered_ = unanswered_ - answered;
  stamp();
}

void RoleCheck::second() {
  if (!recovered_ || QUORATE_BROKEN("B11_patient")) unanswered_ = {};
}

std::string_view RoleCheck::take(const Step& step, const Scene& scene) {
  Pairings after = known_;
  SlotSet decided;
  for (auto [slots, slot] : known_.of(slots_ - step.spared)) {
    // By these steps an operator says that the side which was asked no longer counts.
    if (step.kind == Step::Kind::kSeize || step.kind == Step::Kind::kRetire || slot.peer != step.peer)
      decided = decided | slots;
    if (const std::string_view refusal = take_step(slot, step, scene); !refusal.empty()) return refusal;
    after.set(slots, slot);
  }
  known_ = std::move(after);
  unanswered_ = unanswered_ - decided;
  stamp();
  return {};
}

Cursors RoleCheck::cursors_after(Cursors stored) const {
  stored.take(handed_at_, handed_at_.where([](const auto& cursor) { return cursor.has_value(); }));
  stored.set(known_.where([](const Pairing& slot) { return slot.data != Pairing::Data::kPlaced; }, slots_),
             std::nullopt);
  return stored;
}

SlotSet RoleCheck::paired() const { return known_.where(std::mem_fn(&Pairing::heeds_peer), slots_); }

SlotSet RoleCheck::unanswered() const { return unanswered_.empty() ? SlotSet() : unanswered_ & paired(); }

SlotSet RoleCheck::unchecked() const { return known_.where(std::mem_fn(&Pairing::is_source), unanswered()); }

SlotSet RoleCheck::ended() const {
  if (QUORATE_BROKEN("B11_unwritten")) return {};
  const auto is_source = std::mem_fn(&Pairing::is_source);
  return stored_.where(is_source, slots_) - known_.where(is_source, slots_);
}

bool RoleCheck::vouches() const {
  const bool is_stored = ended().empty() && (!recovered_ || paired().empty());
  return (unanswered().empty() && is_stored) || QUORATE_BROKEN("B11_vouch");
}

// Once the stamp is stored, a later start is an ordinary one. Slots that move in get it too.
void RoleCheck::stamp() {
  if (!recovery_ || (recovered_ && !unanswered().empty())) return;
  const SlotSet with_peer = known_.where([](const Pairing& slot) { return bool(slot.peer); }, slots_);
  known_.change(with_peer, [&](Pairing& slot) { slot.checked_after = recovery_; });
  const auto is_stamped = [&](const Pairing& slot) { return slot.checked_after == recovery_; };
  if (stored_.where(is_stamped, slots_) == slots_) recovered_ = false;
}

}  // namespace quorate::standby
