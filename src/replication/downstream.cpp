#include "replication/downstream.h"

#include <algorithm>

#include "base/testing.h"

namespace quorate::replication {
namespace {

constexpr std::size_t kUnsentFrames = 4;
// Writes go as fast as the wait set's window lets them. With no more than that, a copy that is behind would
// stay behind.
constexpr std::size_t kCatchUpWindows = 4;

}  // namespace

Downstream::Downstream(Context& context, LinkId link, const wire::Welcome& welcome, Instant now)
    : context_(&context),
      link_(link),
      sent_(welcome.from),
      sent_at_(now),
      acked_{.end = welcome.from},
      heard_at_(now),
      brake_(context.options, context.copy.end(), now + Brake::kFirstProgressWithin),
      pieces_(context, link, welcome) {
  if (!context.copy.in_backlog(sent_) && context.copy.in_log(sent_)) replay_.emplace(context.copy);
  wire::send(context.host, link, welcome);
}

bool Downstream::receive(const wire::Ack& ack, Instant now) {
  const bool overshoots = ack.end > sent_ && !QUORATE_BROKEN("S5_cut");
  if (ack.round > sent_round_ || overshoots || !pieces_.receive(ack)) return false;
  const Offset before = std::exchange(acked_, ack).end;
  acked_.end = std::min(ack.end, sent_);
  brake_.handled(acked_.end - std::min(before, acked_.end));
  const Copy& copy = context_->copy;
  if (replay_ && copy.in_backlog(acked_.end) && copy.end() - acked_.end <= copy.options().backlog_bytes / 2)
    replay_.reset();
  heard_at_ = now;
  return true;
}

Offset Downstream::write_limit(Instant now) {
  const Offset end = context_->copy.end();
  const Offset limit = brake_.write_limit(end, now);
  if (pieces_.walking() || end - acked_.end > context_->options.frame_bytes) return limit;
  brake_.forgive();
  return kNoWriteLimit;
}

Urgency Downstream::urgency() const {
  const View& view = *context_->view;
  if (!view.takes_writes()) return Urgency::kVital;
  const bool shard_at_risk = view.in_sync.size() < std::max(view.min_copies, 2U);
  return shard_at_risk || brake_.pressed() ? Urgency::kUrgent : Urgency::kRoutine;
}

// An eligible copy may yet take over without the lone writes.
Offset Downstream::commit() const {
  const Copy& copy = context_->copy;
  return context_->view->contested ? copy.commit_to_log() : copy.stream().commit;
}

bool Downstream::has_room() const {
  return context_->host.unsent(link_) < kUnsentFrames * context_->options.frame_bytes;
}

Instant Downstream::send(const Rounds& rounds, Offset sync_to, bool waited_for, Instant now) {
  const std::size_t window = context_->options.unconfirmed_bytes * (waited_for ? 1 : kCatchUpWindows);
  // The live stream is never paced, and goes ahead of the turn's pieces.
  const auto catches_up = [&] {
    return !waited_for && !pieces_.walking() &&
           sent_ + kUnsentFrames * context_->options.frame_bytes < rounds.sealed_end();
  };
  const auto step = [&](std::size_t bytes) -> std::optional<std::size_t> {
    bytes = std::min(bytes, 2 * context_->options.step_bytes());
    if (!pieces_.walking()) {
      const std::size_t sent = send_stream(rounds, sync_to, window, bytes, now);
      return sent > 0 ? std::optional(sent) : std::nullopt;
    }
    if ((!pieces_.pinned() && sent_ < context_->copy.end()) || !has_room() || !pieces_.has_room())
      return std::nullopt;
    sent_at_ = now;
    return pieces_.send(bytes, brake_);
  };
  if (!pieces_.pinned() && !catches_up()) send_stream(rounds, sync_to, window, SIZE_MAX, now);
  Instant next = kNever;
  if (pieces_.walking() || catches_up())
    next = pace_.turn(
        urgency(), [&] { return context_->host.delivery(link_); }, step);
  const Duration keep_alive = context_->timing().keep_alive;
  if (now >= sent_at_ + keep_alive) nudge(now);
  return std::min(next, sent_at_ + keep_alive);
}

void Downstream::nudge(Instant now) {
  if (has_room())
    wire::send(context_->host, link_,
               wire::Batch{.commit = commit(), .doubts_role = context_->doubts_role()});
  sent_at_ = now;
}

std::size_t Downstream::send_stream(const Rounds& rounds, Offset sync_to, std::size_t window,
                                    std::size_t most, Instant now) {
  const Stream& stream = context_->copy.stream();
  // A piece is stamped with the stream's very end, so a follower that takes pieces gets unsealed bytes too.
  const Offset goal = pieces_.walking() ? stream.end() : std::max(sent_, rounds.sealed_end());
  // A follower that is far behind syncs as it goes, or its progress would not show.
  const auto sync_due = [&] {
    return (sync_asked_ < sync_to && sync_to <= sent_) ||
           (sync_asked_ < rounds.must_sync() && sync_asked_ < sent_);
  };
  std::size_t left = most;
  while (sent_ < goal || sent_round_ < rounds.sealed() || sync_due()) {
    if (left == 0 || !has_room() || sent_ - acked_.end > window) break;
    const bool from_disk = sent_ < stream.backlog.start();
    const std::string_view bytes =
        (from_disk ? replay_->read(sent_).substr(0, goal - sent_) : stream.backlog.read(sent_, goal))
            .substr(0, left);
    if (from_disk && bytes.empty()) break;
    if (from_disk) QUORATE_PROBE("stream_sent_from_the_log");
    sent_ = sent_ + bytes.size();
    left -= bytes.size();
    wire::Batch batch{.commit = commit(), .sync = sync_due(), .doubts_role = context_->doubts_role()};
    if (sent_ >= rounds.sealed_end()) {
      batch.ack_after = context_->view->ack_after;
      batch.urgent = rounds.last_urgent() > sent_round_;
      batch.may_compact = may_compact_;
      batch.leisurely = rounds.leisurely();
      batch.round = sent_round_ = rounds.sealed();
    }
    if (batch.sync) sync_asked_ = sent_;
    wire::send(context_->host, link_, batch, bytes);
    sent_at_ = now;
  }
  return most - left;
}

}  // namespace quorate::replication
