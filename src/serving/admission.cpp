#include "serving/admission.h"

#include "base/testing.h"

namespace quorate::serving {

using resp::Reason;

Decision Admission::examine(Client& client, const Need& need, Gate gate, Instant now) {
  if (client.order_ && client.order_->ends_by(client.position)) client.order_.reset();
  if (const auto earlier = earlier_refusal(client, need)) return refuse(client, *earlier, now);
  if (gate == Gate::kOpen) return run(client, need);

  const bool waited = client.waiting_since != kNever;
  if (const Instant until = hold_until(client, need, gate, now); now < until) {
    if (!waited) {
      client.waiting_since = now;
      ++stats_.requests_held;
    }
    return Wait{until};
  }
  const Refusal refusal = router_.refusal(gate, need);
  if (need.slot || need.spans_slots) client.note_refusal(refusal);
  if (waited && refusal.reason != Reason::kMoved) client.order().add_wait(client.input_end());
  return refuse(client, refusal, now);
}

Instant Admission::hold_until(const Client& client, const Need& need, Gate gate, Instant now) {
  if (gate == Gate::kOpen || (client.order_ && client.order_->follows_wait(client.position))) return now;
  const Duration patience = client.has_hung_up() ? kHoldAfterHangUp : router_.options().hold_time;
  return std::min(std::min(client.waiting_since, now) + patience, router_.hold_until(gate, need, now));
}

std::optional<Refusal> Admission::earlier_refusal(const Client& client, const Need& need) const {
  if (!client.order_ || !(need.slot || need.spans_slots) || need.keeps_own_order ||
      QUORATE_BROKEN("S6_order"))
    return std::nullopt;
  const auto holds_back = [&](const Refusal& refusal) {
    // The client has since done as that refusal said.
    if (refusal.reason == Reason::kStandbyRead && need.may_be_stale && !need.write) return false;
    return !(refusal.slot && router_.has_moved(*refusal.slot)) &&
           !(refusal.reason == Reason::kOutOfMemory && need.may_overtake);
  };
  const Refusal* const earlier = need.slot
                                     ? client.order_->refusal_before(client.position, need.slot)
                                     : client.order_->refusal_that_counts(client.position, {}, holds_back);
  if (earlier == nullptr) return std::nullopt;
  if (need.slot && router_.has_moved(*need.slot)) return Refusal{Reason::kMoved, need.slot};
  if (!holds_back(*earlier)) return std::nullopt;
  const Reason reason = earlier->reason;
  return Refusal{reason == Reason::kMoved ? Reason::kBehindRedirect : reason, need.slot};
}

Refusal Admission::refuse(Client& client, const Refusal& refusal, Instant now) {
  client.waiting_since = kNever;
  if (refusal.reason == Reason::kMoved) last_redirect_ = now;
  count(refusal);
  return refusal;
}

Refusal Admission::refuse_unconfirmed(Client& client, std::optional<Slot> slot) {
  const Refusal refusal = router_.refusal(Gate::kWait, {.slot = slot});
  if (slot) client.note_refusal(refusal);
  count(refusal);
  return refusal;
}

void Admission::count(const Refusal& refusal) {
  ++(refusal.reason == Reason::kMoved ? stats_.redirects : stats_.refusals);
}

}  // namespace quorate::serving
