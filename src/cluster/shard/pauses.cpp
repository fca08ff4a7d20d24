#include "cluster/shard/pauses.h"

#include "base/testing.h"

namespace quorate::cluster {

using Kind = replication::Pause::Kind;

void Pauses::begin(Kind kind, const NodeId& candidate) {
  const Record& record = *map_.home_record();
  pause_ = Active{kind,      replication::PauseId(random_.nonzero()), record.epoch, record.tenure,
                  candidate, timers_.now() + timing_.pause_limit};
  orders_.add(replication::Pause{kind, pause_->id});
}

replication::PauseId Pauses::mark_alone() {
  if (!pause_ || pause_->kind != Kind::kAlone) begin(Kind::kAlone, {});
  return pause_->paused || QUORATE_BROKEN("S14_hold") ? pause_->id : replication::PauseId();
}

void Pauses::yield_to(const NodeId& candidate, const Record& record) {
  if (!pause_) begin(Kind::kHandOver, candidate);
  if (yielding() && pause_->paused && pause_->candidate == candidate && pause_->epoch == record.epoch)
    outbox_.send(candidate, Yielded{record.epoch});
}

void Pauses::on(const replication::Paused& paused) {
  if (!pause_ || pause_->id != paused.id) return;
  pause_->paused = true;
  pause_->shown = paused.shown;
  pause_->anchor = paused.anchor;
  // However long the drain took, the candidate needs time to hear of it and claim.
  pause_->deadline = std::max(pause_->deadline, timers_.now() + timing_.pause_limit / 2);
  if (yielding()) outbox_.send(pause_->candidate, Yielded{pause_->epoch});
}

void Pauses::review(const Record* record, bool in_use) {
  if (!pause_) return;
  if (yielding()) timers_.wake_if_ahead(pause_->deadline);
  const bool same_tenure = record && record->tenure == pause_->tenure;
  if (same_tenure && !yielding() && in_use) return;
  if (same_tenure && yielding() && record->epoch == pause_->epoch &&
      (pause_->paused || !timers_.reached(pause_->deadline)))
    return;
  if (same_tenure && yielding()) QUORATE_PROBE("hand_over_called_off");
  pause_.reset();
  orders_.add(replication::Resume{});
}

}  // namespace quorate::cluster
