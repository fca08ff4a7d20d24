#include "cluster/voting/settler.h"

#include "base/testing.h"
#include "cluster/shard/changes.h"

namespace quorate::cluster {

void Settler::begin_next() {
  const Map& map = context_.map;
  const auto& pending = map.roll().pending;
  const auto doubted =
      std::ranges::find_if(pending, [&](const Record& record) { return map.in_doubt(record.shard()); });
  if (doubted == pending.end()) {
    begin_at_ = kNever;
  } else if (context_.steward() == &context_.self() && !context_.local.leaving) {
    QUORATE_PROBE("steward_settles");
    ballot.begin(doubted->shard(), std::nullopt);
  }
}

void Settler::turn() {
  const Map& map = context_.map;
  if (std::exchange(roll_, map.roll().number) != map.roll().number) {
    begin_at_ = map.roll().pending.empty() ? kNever : context_.now + context_.options.node_timeout / 2;
  }
  ballot.check();
  if (ballot.step() == Ballot::Step::kChosen) {
    const Record& record = ballot.claimed();
    ballot.publish(confirm(map, record, context_.self()).events);
    context_.broadcast(News{.records = {record}});
    context_.learn(record);
  }
  if (ballot.step() == Ballot::Step::kDeciding) {
    if (const Record* base = ballot.base()) {
      ballot.claim(*base);
    } else {
      ballot.end();
    }
  }
  if (context_.due(begin_at_) && ballot.may_begin()) begin_next();
  ballot.repeat();
}

}  // namespace quorate::cluster
