#include "cluster/shard/orders.h"

#include <algorithm>

#include "base/check.h"
#include "base/testing.h"
#include "cluster/state/record.h"

namespace quorate::cluster {

void Orders::add(replication::View view) {
  QUORATE_CHECK(view.shard != shard_of(viewed_) || view.epoch >= viewed_);
  if (!viewed_ || shard_of(viewed_) != view.shard) placements_.push_back({view.shard, false, ++placed_});
  viewed_ = view.epoch;
  orders_.emplace_back(std::move(view));
}

void Orders::add(replication::Unassign unassign) {
  viewed_ = {};
  placements_.push_back({std::nullopt, unassign.discard, ++placed_});
  orders_.emplace_back(unassign);
}

void Orders::add(replication::Settled settled) {
  QUORATE_CHECK(!viewed_ || settled.epoch == viewed_ || QUORATE_BROKEN("S2_view_first"));
  orders_.emplace_back(settled);
}

void Orders::on_status(const replication::Status& status) {
  obeyed_ = status.obeyed;
  if (std::exchange(copy_, status.copy) == status.copy) return;
  std::erase_if(placements_, [this](const Placement& placement) { return placement.number < obeyed_; });
}

bool Orders::may_desert(ShardId shard) const {
  const auto since_joining =
      std::ranges::subrange(std::ranges::find(placements_, shard, &Placement::follow), placements_.end());
  return std::ranges::any_of(since_joining, [&](const Placement& placement) {
    return placement.number >= obeyed_ && (placement.discard || placement.follow.value_or(shard) != shard);
  });
}

}  // namespace quorate::cluster
