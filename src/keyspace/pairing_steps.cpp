#include "keyspace/pairing_steps.h"

#include "base/testing.h"

namespace quorate::standby {
namespace {

using Role = Pairing::Role;
using Data = Pairing::Data;
using Kind = Step::Kind;
using keyspace::Deposed;

constexpr std::uint64_t kTokensWorthNoting = 1'000'000'000;

void follow(Pairing& slot, Generation generation, Data data) {
  promise(slot, generation);
  slot.role = Role::kStandby;
  slot.generation = generation;
  slot.data = data;
  slot.halted = false;
  slot.rival_gone = true;
}

void give_up_data(Pairing& slot, const Step& step) {
  slot.accepted = step.peer_lineage;
  if (!QUORATE_BROKEN("B13_replaced")) slot.replaced = slot.promised;
}

// No lift has been above the promise, so fencing tokens do not fall.
void lead_again(Pairing& slot, Generation generation) {
  if (generation <= slot.generation || slot.is_partial() || QUORATE_BROKEN("B12_lead")) return;
  promise(slot, generation);
  slot.role = slot.promised == generation ? Role::kSource : Role::kStopped;
  slot.generation = generation;
  slot.data = Data::kPlaced;
  slot.halted = slot.behind = false;
  slot.lift = std::max(slot.lift, slot.promised.value);
}

// B14: a rival must still be able to learn of the promotion.
void change_peer(Pairing& slot, Side peer) {
  if (slot.has_rival() && !QUORATE_BROKEN("B14_heir")) slot.deposed.push_back({slot.peer, slot.generation});
  slot.rival_gone = true;
  std::erase_if(slot.deposed, [&](const Deposed& each) { return each.side == peer; });
  slot.handed = {};
  slot.peer = peer;
}

// The latest promotion that this slot can hold against that side.
Generation generation_against(const Pairing& slot, Side side) {
  const auto deposed = std::ranges::find(slot.deposed, side, &Deposed::side);
  return slot.peer == side ? slot.generation : deposed != slot.deposed.end() ? deposed->by : Generation();
}

std::string_view take(Pairing& slot, const Step& step, const Scene& scene) {
  if (step.generation != slot.promised && !QUORATE_BROKEN("B6_promise"))
    return "Another promotion has overtaken this one";
  if (slot.is_source()) return {};
  if (slot.data == Data::kPartial || (slot.data != Data::kPlaced && step.kind == Kind::kTake))
    return "Some slots have not been copied yet";
  if (slot.halted && step.kind == Kind::kTake)
    return "Some slots have halted, since the source was recovered";
  if (slot.behind && step.kind == Kind::kTake) return "Some slots were recovered, and have yet to catch up";
  if (slot.is_standby() && (step.kind == Kind::kTake || QUORATE_BROKEN("B8_handed"))) {
    slot.handed = step.generation;
    slot.handed_at = scene.end;
  }
  slot.role = Role::kSource;
  slot.data = Data::kPlaced;
  slot.halted = slot.behind = false;
  slot.rival_gone = step.kind != Kind::kSeize;
  slot.generation = step.generation;
  slot.lift =
      std::max(slot.token(scene.epoch, scene.ballot_number), step.generation.value) - scene.ballot_number;
  return {};
}

}  // namespace

void promise(Pairing& slot, Generation generation) {
  if (generation <= slot.promised) return;
  slot.promised = generation;
  if (slot.is_source()) slot.role = Role::kStopped;
}

std::string_view take_step(Pairing& slot, const Step& step, const Scene& scene) {
  const bool is_paired = slot.peer == step.peer;
  if (!is_paired && step.kind != Kind::kJoin && (step.kind != Kind::kLead || !slot.is_source()))
    return "This cluster is not paired with that one";
  if (!is_paired && slot.heeds_peer() && step.known_peers &&
      std::ranges::count(*step.known_peers, slot.peer) == 0)
    return "This cluster has been paired with another meanwhile. Run quorate standby again for the pair that "
           "you want";
  const bool joins = step.kind == Kind::kJoin && (!is_paired || slot.peer_retired);
  if (joins && !scene.is_empty) return "A new standby must be empty";
  if (!is_paired) change_peer(slot, step.peer);
  if (joins) {
    follow(slot, step.generation, Data::kPartial);
    give_up_data(slot, step);
  }
  if (step.kind == Kind::kRetire && (!slot.is_source() || slot.promised > step.generation))
    return "A promotion has begun meanwhile";
  slot.peer_retired = step.kind == Kind::kRetire;
  slot.peer_token = std::max(slot.peer_token, step.peer_token);
  if (step.kind == Kind::kStop) {
    const bool is_late = step.after && slot.promised > *step.after && slot.promised != step.generation &&
                         !QUORATE_BROKEN("B6_late");
    if (step.generation < slot.promised || is_late) return "Another promotion has overtaken this one";
    promise(slot, step.generation);
  }
  // A new standby may have promised more in an earlier life, so the pair begins in a generation above that.
  if (step.kind == Kind::kLead && slot.is_source() && step.generation > slot.promised) {
    promise(slot, step.generation);
    return take(slot, step, scene);
  }
  if (step.kind == Kind::kJoin && slot.is_standby() && step.generation > slot.promised)
    slot.promised = slot.generation = step.generation;
  // B8: the tool stopped it in that generation before it saved its writes. So it has taken none since.
  if (step.kind == Kind::kTurn && slot.role == Role::kStopped &&
      (slot.generation < step.generation || QUORATE_BROKEN("B8_saved"))) {
    follow(slot, step.generation, Data::kFormer);
    give_up_data(slot, step);
  }
  if (step.kind == Kind::kResume && slot.is_standby()) {
    slot.halted = false;
    give_up_data(slot, step);
  }
  if (step.kind == Kind::kRecopy) {
    if (!slot.is_standby() || slot.halted || slot.promised > step.generation)
      return "The standby has halted, or a promotion has begun meanwhile";
    slot.data = Data::kPartial;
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
    const SlotSet paired =
        pairings.where([&](const Pairing& own) { return own.peer == peer.side; }, row.slots);
    pairings.change(paired, [&](Pairing& own) { promise(own, generation_against(theirs, side)); });
    if (theirs.peer != side) continue;
    pairings.change(paired, [&](Pairing& own) {
      if (own.has_rival() && theirs.promised >= own.generation) own.rival_gone = true;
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

Pairing shown_to_deposed(const Pairing& slot, std::uint64_t choice) {
  if (slot.deposed.empty()) return slot;
  const std::size_t index = choice % (slot.deposed.size() + (slot.has_rival() ? 1 : 0));
  if (index == slot.deposed.size()) return slot;
  const Deposed& rival = slot.deposed[index];
  Pairing shown{.peer = rival.side, .promised = rival.by, .generation = rival.by, .deposed = slot.deposed};
  shown.deposed.push_back({slot.peer, slot.generation});
  return shown;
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
          .peer_retired = usual.peer_retired,
          .replaced = usual.replaced,
          .rival_gone = !usual.has_rival(),
          .deposed = usual.deposed};
}

void catch_up_with_cluster(Pairing& slot, const Pairing& usual, bool is_empty) {
  if (usual.promised < slot.promised) return;
  if (usual.peer != slot.peer) return void(slot = paired_again(usual, is_empty));
  if (!usual.is_standby()) lead_again(slot, usual.generation);
  promise(slot, usual.promised);
  slot.peer_retired = usual.peer_retired && slot.is_source();
  slot.replaced = std::max(slot.replaced, usual.replaced);
  slot.rival_gone = !usual.has_rival();
  slot.deposed = usual.deposed;
}

void catch_up_with_peer(Pairing& slot, const Pairing& theirs) {
  // A standby's generation is one in which its peer was promoted.
  if (theirs.is_standby()) lead_again(slot, theirs.generation);
  // A planned promotion that counted this slot's promise may be about to end.
  if (!QUORATE_BROKEN("B12_promise")) promise(slot, theirs.promised);
  // The peer took over with all of this slot's writes, so none has to be set aside.
  if (slot.role == Role::kStopped && theirs.handed > slot.generation && !QUORATE_BROKEN("B12_follow")) {
    follow(slot, theirs.handed, Data::kFormer);
    slot.accepted = theirs.handed_at.lineage();
    slot.behind = true;
  }
}

Generation generation_for(Side own, Side peer, std::uint64_t least) {
  return Generation(least + (least + (own > peer && !QUORATE_BROKEN("B6_parity") ? 1 : 0)) % 2);
}

// A recovery of the other side's voters, of which this side may not have heard, sets its epochs by the clock.
// The other side may also have been forced, from much the same knowledge, so the result always rises with the
// clock.
Generation forced_generation(Side own, Side peer, std::uint64_t known, std::uint64_t unix_micros) {
  constexpr std::uint64_t kMargin = 1'000'000'000'000;  // It is above every ballot number.
  constexpr std::uint64_t kMicrosPerTick = 10'000;
  const std::uint64_t dated = (known / kMargin + 1) * kMargin + unix_micros / kMicrosPerTick;
  return generation_for(own, peer, std::max(dated, unix_micros) + kMargin);
}

}  // namespace quorate::standby
