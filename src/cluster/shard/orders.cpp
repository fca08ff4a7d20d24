#include "cluster/shard/orders.h"

#include "base/check.h"
#include "base/testing.h"
#include "cluster/state/record.h"

namespace quorate::cluster {

void Orders::add(replication::View view) {
  QUORATE_CHECK(view.shard != shard_of(viewed_) || view.epoch >= viewed_);
  viewed_ = view.epoch;
  orders_.emplace_back(std::move(view));
}

void Orders::add(replication::Unassign unassign) {
  viewed_ = {};
  orders_.emplace_back(unassign);
}

void Orders::add(replication::Settled settled) {
  QUORATE_CHECK(!viewed_ || settled.epoch == viewed_ || QUORATE_BROKEN("S2_view_first"));
  orders_.emplace_back(settled);
}

}  // namespace quorate::cluster
