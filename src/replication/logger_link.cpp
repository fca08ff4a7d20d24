#include "replication/logger_link.h"

#include "base/testing.h"

namespace quorate::replication {

bool LoggerLink::in_reach(Offset offset) const {
  const Copy& copy = context_.copy;
  return offset <= copy.end() && (offset >= copy.stream().backlog.start() || copy.in_log(offset));
}

// L2. A tail that reaches back to the anchor goes on from where it parts from this stream.
std::optional<Offset> LoggerLink::start_for(const wire::LoggerHello& hello) const {
  const Stream& stream = context_.copy.stream();
  const Offset anchor = *context_.view->anchor;
  const Offset shared = stream.history.shared(stream.end(), hello.history, hello.end);
  const Offset from = hello.start <= anchor ? std::max(anchor, shared) : anchor;
  return in_reach(from) ? std::optional(from) : std::nullopt;
}

// The Welcome lets the node replace its tail, so no record or claim may name that any more.
bool LoggerLink::greet(LinkId link, const wire::LoggerHello& hello, Instant now) {
  const View& view = *context_.view;
  if (hello.epoch != view.epoch || !view.wants_logger() || waited_for() != nullptr) return false;
  if (hello.node == context_.node || !hello.id || wait_set_.find(hello.id) != nullptr || link == this->link())
    return false;
  // After a loss of power, this copy could not splice a tail of a tenure that its own log lacks.
  if (context_.copy.synced() < opened_) return false;
  if (downstream_ && hello.node != member_.node && now < greeted_at_ + context_.timing().admission_patience)
    return false;
  const std::optional<Offset> from = start_for(hello);
  if (!from) {
    QUORATE_PROBE("anchor_out_of_reach");
    if (!std::exchange(said_out_of_reach_, true))
      context_.note(
          "the log no longer reaches back to where a logger must begin, so writes need a full copy");
    return false;
  }
  close();
  member_ = {hello.id, hello.node};
  downstream_.emplace(context_, link, wire::Welcome{context_.copy.stream().history, *from}, now);
  greeted_at_ = now;
  asked_ = false;
  evict_at_ = {};
  return true;
}

bool LoggerLink::receive(const wire::Ack& ack, Instant now) {
  const wire::Ack before = downstream_->acked();
  if (!downstream_->receive(ack, now)) return false;
  wait_set_.receive(member_.copy, ack);
  // One whose disk hangs goes on acknowledging rounds.
  if (before.synced < rounds_.must_sync() ? ack.synced > before.synced : ack.round > before.round)
    owes_since_.reset();
  return true;
}

void LoggerLink::link_closed() {
  downstream_.reset();
  wait_set_.withdraw(member_.copy);
}

void LoggerLink::close() {
  if (!downstream_) return;
  context_.host.close(link());
  link_closed();
}

Offset LoggerLink::needs() const {
  const Copy& copy = context_.copy;
  const std::optional<Offset> anchor = context_.view->anchor;
  const Offset for_the_next =
      anchor && *anchor <= copy.end() && copy.in_backlog(*anchor) ? *anchor : copy.end();
  return downstream_ ? std::min(for_the_next, downstream_->acked().end) : for_the_next;
}

Duration LoggerLink::lateness(Instant now) const {
  return owes_since_ && waited_for() != nullptr ? clock_.read(now) - *owes_since_ : 0us;
}

bool LoggerLink::is_useless(Instant now) const {
  if (downstream_->replay_failed() || now >= downstream_->give_up_at(clock_.excused_until())) return true;
  const WaitSet::Entry* entry = waited_for();
  if (entry == nullptr) return asked_ || !context_.view->wants_logger();
  return entry->admission == WaitSet::Admission::kBegun &&
         lateness(now) > context_.timing().admission_patience;
}

// Replies stand still until a logger that joins the wait set has caught up, so it must have little left to
// do.
void LoggerLink::admit() {
  const wire::Ack& acked = downstream_->acked();
  if (waited_for() == nullptr) {
    if (!acked.round || acked.users != context_.users || acked.synced < opened_ ||
        acked.synced + context_.options.frame_bytes < rounds_.sealed_end())
      return;
    wait_set_.begin_admission(member_, acked, true);
  }
  if (!wait_set_.ask_to_admit(member_.copy, rounds_.confirmed())) return;
  asked_ = true;
  context_.host.report(Admit{context_.view->tenure, member_, true});
}

Instant LoggerLink::evict_if_due(Instant now) {
  const Timing& timing = context_.timing();
  const Duration late = lateness(now);
  if (downstream_ && late < timing.last_resort) return owes_since_ ? now + timing.judge_every : kNever;
  if (now < evict_at_) return evict_at_;
  context_.host.report(
      Evict{context_.view->tenure, member_.copy,
            downstream_ ? fmt::format("it is {} ms late", to_millis(late)) : "its link has closed"});
  return evict_at_ = now + timing.judge_every;
}

Instant LoggerLink::turn(bool may_evict, Instant now) {
  if (!member_.copy) return kNever;
  Instant next = kNever;
  if (downstream_ && is_useless(now)) {
    close();
    next = now;  // Replies may have waited for it alone.
  }
  if (downstream_) {
    admit();
    next = downstream_->send(rounds_, {}, waited_for() != nullptr, now);
  }
  const WaitSet::Entry* entry = waited_for();
  if (entry == nullptr || (entry->acknowledged >= rounds_.sealed() && entry->synced >= rounds_.must_sync())) {
    owes_since_.reset();
  } else if (!owes_since_) {
    owes_since_ = clock_.read(now);
  }
  return may_evict && entry != nullptr && entry->in_record ? std::min(next, evict_if_due(now)) : next;
}

}  // namespace quorate::replication
