#include "keyspace/pairing_steps.h"

#include "base/testing.h"

namespace quorate::standby {
namespace {

using Role = Pairing::Role;
using Data = Pairing::Data;
using Kind = Step::Kind;

constexpr std::uint64_t kTokensWorthNoting = 1'000'000'000;

void promise(Pairing& slot, Generation generation) {
  if (generation <= slot.promised) return;
  slot.promised = generation;
  if (slot.is_source()) slot.role = Role::kStopped;
}

void follow(Pairing& slot, Generation generation, Data data) {
  promise(slot, generation);
  slot.role = Role::kStandby;
  slot.generation = generation;
  slot.data = data;
  slot.halted = false;
}

std::string_view take(Pairing& slot, const Step& step, const Scene& scene) {
  if (step.generation != slot.promised && !QUORATE_BROKEN("B6_promise"))
    return "Another promotion has overtaken this one";
  if (slot.is_source()) return {};
  if (slot.data == Data::kPartial || (slot.data != Data::kPlaced && step.kind == Kind::kTake))
    return "Some slots have not been copied yet";
  if (slot.halted && step.kind == Kind::kTake)
    return "Some slots have halted, since the source was recovered";
  if (slot.is_standby() && (step.kind == Kind::kTake || QUORATE_BROKEN("B8_handed"))) {
    slot.handed = step.generation;
    slot.handed_at = scene.end;
  }
  slot.role = Role::kSource;
  slot.data = Data::kPlaced;
  slot.halted = false;
  slot.generation = step.generation;
  slot.lift =
      std::max(slot.token(scene.epoch, scene.ballot_number), step.generation.value) - scene.ballot_number;
  return {};
}

}  // namespace

std::string_view take_step(Pairing& slot, const Step& step, const Scene& scene) {
  const bool is_paired = slot.peer == step.peer;
  if (!is_paired && step.kind != Kind::kJoin && (step.kind != Kind::kLead || !slot.is_source()))
    return "This cluster is not paired with that one";
  if (!is_paired && step.kind == Kind::kJoin) {
    if (!scene.is_empty) return "A new standby must be empty";
    follow(slot, step.generation, Data::kPartial);
  }
  if (step.kind == Kind::kRetire && (!slot.is_source() || slot.promised > step.generation))
    return "A promotion has begun meanwhile";
  slot.peer_retired = step.kind == Kind::kRetire;
  if (!is_paired) slot.handed = {};
  slot.peer = step.peer;
  slot.peer_token = std::max(slot.peer_token, step.peer_token);
  if (step.kind == Kind::kStop) {
    if (step.generation < slot.promised) return "Another promotion has overtaken this one";
    promise(slot, step.generation);
  }
  // B8: the tool stopped it in that generation before it saved its writes. So it has taken none since.
  if (step.kind == Kind::kTurn && slot.role == Role::kStopped &&
      (slot.generation < step.generation || QUORATE_BROKEN("B8_saved"))) {
    follow(slot, step.generation, Data::kFormer);
    slot.accepted = step.peer_lineage;
  }
  if (step.kind == Kind::kResume && slot.is_standby()) {
    slot.halted = false;
    slot.accepted = step.peer_lineage;
  }
  return step.kind == Kind::kTake || step.kind == Kind::kSeize ? take(slot, step, scene) : "";
}

SlotSet unrecovered(const Cursors& parted, feed::Lineage own) {
  return parted.where(
      [&](const auto& cursor) { return cursor && (cursor->lineage() == own || QUORATE_BROKEN("B9_swap")); });
}

void meet(Pairings& pairings, Cursors& cursors, const SlotSet& slots, Side side, feed::Lineage lineage,
          const Report& peer) {
  for (const auto& row : peer.pairings.of(peer.slots & slots)) {
    const Pairing& theirs = row.value;
    if (theirs.peer != side) continue;
    const SlotSet paired =
        pairings.where([&](const Pairing& own) { return own.peer == peer.side; }, row.slots);
    pairings.change(paired, [&](Pairing& own) {
      promise(own, theirs.generation);
      if (peer.token > own.peer_token + kTokensWorthNoting) own.peer_token = peer.token;
    });
    const auto has_handed_over = [&](const Pairing& own) {
      return own.role == Role::kStopped &&
             theirs.handed > (QUORATE_BROKEN("B8_later") ? Generation() : own.generation);
    };
    const SlotSet swapped = pairings.where(has_handed_over, paired & unrecovered(peer.cursors, lineage));
    if (swapped.empty()) continue;
    pairings.change(swapped, [&](Pairing& own) { follow(own, theirs.handed, Data::kPlaced); });
    cursors.set(swapped, theirs.handed_at);
  }
}

// No lift has been above the promise, so fencing tokens do not fall.
Pairing paired_again(const Pairing& usual, bool is_empty) {
  return {.peer = usual.peer,
          .role = usual.role,
          .data = usual.is_standby() ? Data::kEmptied : Data::kPlaced,
          .promised = usual.promised,
          .generation = usual.generation,
          .lift = usual.promised.value,
          .halted = usual.is_standby() && !is_empty,
          .peer_retired = usual.peer_retired};
}

Generation generation_for(Side own, Side peer, std::uint64_t least) {
  return Generation(least + (least + (own > peer && !QUORATE_BROKEN("B6_parity") ? 1 : 0)) % 2);
}

}  // namespace quorate::standby
