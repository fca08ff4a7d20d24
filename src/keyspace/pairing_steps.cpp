#include "keyspace/pairing_steps.h"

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
}

std::string_view take(Pairing& slot, const Step& step, const Scene& scene) {
  if (step.generation != slot.promised) return "Another promotion has overtaken this one";
  if (slot.is_source()) return {};
  if (slot.data == Data::kPartial || (slot.data == Data::kFormer && step.kind == Kind::kTake))
    return "Some slots have not been copied yet";
  if (slot.is_standby() && step.kind == Kind::kTake) {
    slot.handed = step.generation;
    slot.handed_at = scene.end;
  }
  slot.role = Role::kSource;
  slot.data = Data::kPlaced;
  slot.generation = step.generation;
  slot.lift = std::max(slot.lift + scene.epoch.value, step.generation.value) - scene.epoch.value;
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
  if (!is_paired) slot.handed = {};
  slot.peer = step.peer;
  slot.peer_token = std::max(slot.peer_token, step.peer_token);
  if (step.kind == Kind::kStop) {
    if (step.generation < slot.promised) return "Another promotion has overtaken this one";
    promise(slot, step.generation);
  }
  // B8: the tool stopped it in that generation before it saved its writes. So it has taken none since.
  if (step.kind == Kind::kTurn && slot.role == Role::kStopped && slot.generation < step.generation)
    follow(slot, step.generation, Data::kFormer);
  return step.kind == Kind::kTake || step.kind == Kind::kSeize ? take(slot, step, scene) : "";
}

void meet(Pairing& slot, const Pairing& peer, std::uint64_t peer_token) {
  promise(slot, peer.generation);
  if (slot.role == Role::kStopped && peer.handed > slot.generation) follow(slot, peer.handed, Data::kPlaced);
  if (peer_token > slot.peer_token + kTokensWorthNoting) slot.peer_token = peer_token;
}

}  // namespace quorate::standby
