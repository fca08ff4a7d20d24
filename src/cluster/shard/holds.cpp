#include "cluster/shard/holds.h"

#include "base/testing.h"

namespace quorate::cluster {

using Kind = replication::Hold::Kind;

void Holds::begin(Kind kind, const NodeId& heir) {
  const Record& record = *context_.home_record();
  hold_ = Active{kind, replication::HoldId(context_.random.nonzero()), record.epoch, record.tenure,
                 heir, context_.now + context_.options.node_timeout};
  context_.out.orders.emplace_back(replication::Hold{kind, hold_->id});
}

replication::HoldId Holds::mark_alone() {
  if (!hold_ || hold_->kind != Kind::kAlone) begin(Kind::kAlone, {});
  return hold_->held || QUORATE_BROKEN("S14_hold") ? hold_->id : replication::HoldId();
}

void Holds::yield_to(const NodeId& heir, const Record& record) {
  if (!hold_) begin(Kind::kHandOver, heir);
  if (yielding() && hold_->held && hold_->heir == heir && hold_->epoch == record.epoch)
    context_.send(heir, Yielded{record.epoch});
}

void Holds::on(const replication::Held& held) {
  if (!hold_ || hold_->id != held.id) return;
  hold_->held = true;
  if (yielding()) context_.send(hold_->heir, Yielded{hold_->epoch});
}

void Holds::review(const Record* record, bool in_use) {
  if (!hold_) return;
  const bool same_tenure = record && record->tenure == hold_->tenure;
  if (same_tenure && !yielding() && in_use) return;
  if (same_tenure && yielding() && record->epoch == hold_->epoch &&
      (hold_->held || !context_.due(hold_->deadline)))
    return;
  if (same_tenure && yielding()) QUORATE_PROBE("hand_over_called_off");
  hold_.reset();
  context_.out.orders.emplace_back(replication::Resume{});
}

}  // namespace quorate::cluster
