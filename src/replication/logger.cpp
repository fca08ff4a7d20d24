#include "replication/logger.h"

#include "base/testing.h"

namespace quorate::replication {

bool Logger::receive(const wire::Frame& frame, Instant now) {
  heard_at_ = now;
  if (const auto* welcome = std::get_if<wire::Welcome>(&frame)) return !logging() && welcomed(*welcome);
  const auto* batch = std::get_if<wire::Batch>(&frame);
  if (batch == nullptr || !logging()) return false;
  tail_.append(batch->bytes, batch->commit);
  session_.round = std::max(session_.round, batch->round);
  session_.owes_answer |= batch->urgent || (batch->bytes.empty() && !batch->round);
  return true;
}

bool Logger::welcomed(const wire::Welcome& welcome) {
  const log::TailMarked& held = tail_.facts();
  const bool goes_on = welcome.from != session_.anchor;
  if (welcome.history.latest() != session_.tenure ||
      (goes_on && (!held.id || welcome.from < held.start || welcome.from > held.end)))
    return false;
  if (goes_on) QUORATE_PROBE("tail_continued");
  tail_.open({.id = session_.id,
              .shard = session_.shard,
              .epoch = session_.epoch,
              .history = welcome.history,
              .start = goes_on ? held.start : welcome.from,
              .end = welcome.from,
              .images_from = session_.imaged ? std::optional(session_.anchor) : std::nullopt});
  context_.note("logging the writes of shard {} from offset {}, until it has a second full copy",
                session_.shard.value, held.start.value);
  return session_.welcomed = true;
}

void Logger::link_closed(Instant now) {
  session_ = {};
  tail_.close();
  retry_after_ =
      std::min(std::max(2 * retry_after_, context_.timing().first_redial), context_.timing().longest_redial);
  retry_at_ = now + retry_after_;
}

void Logger::stop() {
  if (!link()) return;
  context_.host.close(link());
  link_closed(heard_at_);
}

Instant Logger::turn(bool joining, Instant now) {
  const std::optional<View>& view = context_.view;
  const Instant give_up = heard_at_ + context_.timing().link_patience;
  if (link() &&
      (!view || view->tenure != session_.tenure || context_.copy.disk().failing() || now >= give_up))
    stop();
  tail_.sync();
  if (!link()) return connect(joining, now);
  if (logging()) acknowledge();
  return give_up;
}

Instant Logger::connect(bool joining, Instant now) {
  const Copy& copy = context_.copy;
  const std::optional<View>& view = context_.view;
  const log::TailMarked& held = tail_.facts();
  // A restarted node may be told of an older record than the one that names its tail.
  if (!joining || !view->wants_logger() || view->epoch < held.epoch || !copy.keeps_tails() ||
      tail_.pinned()) {
    wanted_since_ = kNever;
    retry_after_ = {};
    return kNever;
  }
  // A logger ends the right of eligible copies to lead (L3), so a copy that may soon be in sync waits.
  wanted_since_ = std::min(wanted_since_, now);
  const Instant due = std::max(retry_at_, wanted_since_ + (copy.whole() ? context_.timing().log_after : 0us));
  if (now < due) return due;
  session_ = {.link = context_.host.connect(view->primary_address),
              .id = CopyId(context_.random.nonzero()),
              .shard = view->shard,
              .epoch = view->epoch,
              .tenure = view->tenure,
              .anchor = *view->anchor,
              .imaged = view->imaged};
  heard_at_ = now;
  wire::send(context_.host, link(),
             wire::LoggerHello{view->epoch, context_.node, session_.id, held.history, held.start, held.end});
  return now + context_.timing().link_patience;
}

// A round shows only that no copy has taken over. Every write also waits for the sync, whatever `ack-after`
// says, so the ring plays no part.
void Logger::acknowledge() {
  const wire::Ack ack{.round = session_.round,
                      .end = tail_.facts().end,
                      .synced = QUORATE_BROKEN("L1_synced") ? tail_.facts().end : tail_.synced(),
                      .whole = true,
                      .users = context_.users};
  const bool with_sync = ack.synced < ack.end && ack.synced == session_.acked.synced;
  if (!std::exchange(session_.owes_answer, false) && (with_sync || ack.fields() == session_.acked.fields()))
    return;
  session_.acked = ack;
  wire::send(context_.host, link(), ack);
}

}  // namespace quorate::replication
