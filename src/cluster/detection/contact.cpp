#include "cluster/detection/contact.h"

#include "cluster/detection/lag.h"

namespace quorate::cluster {

void Contact::on(const Probe& probe, Instant next_probe) {
  if (probe.answer && asked_at_ != kNever)
    slowest_answer_ = std::max(timers_.now() - asked_at_, slowest_answer_ * 7 / 8);
  start_afresh();
  answered_ = true;
  next_probe_ = next_probe;
}

void Contact::start_afresh() {
  answered_ = false;
  heard_ = next_probe_ = timers_.now();
  asked_at_ = knock_at_ = refused_at_ = kNever;
}

void Contact::probe_now() {
  if (asked_at_ == kNever) next_probe_ = timers_.now();
}

void Contact::knock_soon() {
  if (knock_at_ != kNever || refused()) return;
  next_probe_ = timers_.now();
  knock_wait_ = timing_.knock_after;
  knock_at_ = timers_.now() + knock_wait_;
}

Instant Contact::doubted_at() const {
  return asked_at_ == kNever ? kNever : asked_at_ + std::max(timing_.doubt_after, 2 * slowest_answer_);
}

bool Contact::missed() const {
  return refused() || timers_.reached(std::min(doubted_at(), overdue_at(heard_)));
}

bool Contact::absent() const {
  return refused() || timers_.reached(answered_ ? heard_ + timing_.suspect_after() : overdue_at(heard_));
}

void Contact::turn(Duration probe_every) {
  const Instant now = timers_.now();
  if (timers_.reached_or_wake(next_probe_)) {
    outbox_.send(entry_.id, timed_probe(map_, now, answered_ && now - heard_ < timing_.suspect_after()));
    asked_at_ = std::min(asked_at_, now);
    timers_.wake_by(next_probe_ = now + (refused() ? timing_.probe_window : probe_every));
  }
  if (!timers_.reached_or_wake(knock_at_)) return;
  // A dying process closes its sockets one by one, so its ports may outlast its links for a moment.
  if (!refused()) outbox_.knock(entry_.address);
  knock_wait_ *= 2;
  timers_.wake_by(knock_at_ = refused() || knock_wait_ > probe_every ? kNever : now + knock_wait_);
}

}  // namespace quorate::cluster
