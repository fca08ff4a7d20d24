#include "serving/admission.h"

#include "base/testing.h"

namespace quorate::serving {

using resp::Reason;

Decision Admission::examine(Client& client, const Need& need, Gate gate, Instant now) {
  if (client.unaware_ && client.position >= client.unaware_->until) client.unaware_.reset();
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
  spread(client, refusal);
  if (waited && refusal.reason != Reason::kMoved) client.unaware_->impatient_until = client.unaware_->until;
  return refuse(client, refusal, now);
}

Instant Admission::hold_until(const Client& client, const Need& need, Gate gate, Instant now) {
  if (gate == Gate::kOpen || (client.unaware_ && client.position < client.unaware_->impatient_until))
    return now;
  const Duration patience = client.has_hung_up() ? kHoldAfterHangUp : router_.options().hold_time;
  return std::min(std::min(client.waiting_since, now) + patience, router_.hold_until(gate, need, now));
}

std::optional<Refusal> Admission::earlier_refusal(const Client& client, const Need& need) const {
  if (!client.unaware_ || !need.slot || need.keeps_own_order || QUORATE_BROKEN("S6_order"))
    return std::nullopt;
  const auto earlier = client.unaware_->by_slot.find(*need.slot);
  if (earlier == client.unaware_->by_slot.end() || client.position >= earlier->second.until)
    return std::nullopt;
  if (router_.has_moved(*need.slot)) return Refusal{Reason::kMoved, need.slot};
  const Reason reason = earlier->second.refusal.reason;
  if (reason == Reason::kOutOfMemory && need.may_overtake) return std::nullopt;
  return Refusal{reason == Reason::kMoved ? Reason::kBehindRedirect : reason, need.slot};
}

void Admission::spread(Client& client, const Refusal& refusal) {
  if (!client.unaware_) client.unaware_ = std::make_unique<Client::Unaware>();
  client.unaware_->until = client.input_end();
  if (refusal.slot) client.unaware_->by_slot[*refusal.slot] = {client.unaware_->until, refusal};
}

Refusal Admission::refuse(Client& client, const Refusal& refusal, Instant now) {
  client.waiting_since = kNever;
  if (refusal.reason == Reason::kMoved) last_redirect_ = now;
  count(refusal);
  return refusal;
}

Refusal Admission::refuse_unconfirmed(Client& client, std::optional<Slot> slot) {
  const Refusal refusal = router_.refusal(Gate::kWait, {slot});
  spread(client, refusal);
  count(refusal);
  return refusal;
}

void Admission::count(const Refusal& refusal) {
  ++(refusal.reason == Reason::kMoved ? stats_.redirects : stats_.refusals);
}

}  // namespace quorate::serving
