#include "cluster/paxos/in_doubt_resolver.h"

#include "base/testing.h"
#include "cluster/state/changes.h"

namespace quorate::cluster {

void InDoubtResolver::begin_next() {
  const Map& map = context_.map;
  const auto& pending = map.roll().pending;
  const auto doubted =
      std::ranges::find_if(pending, [&](const Record& record) { return map.in_doubt(record.shard()); });
  if (doubted == pending.end()) {
    begin_at_ = kNever;
  } else if (context_.rebalancer() == &context_.self() && !context_.local.leaving) {
    QUORATE_PROBE("steward_settles");
    proposer.begin(doubted->shard(), std::nullopt);
  }
}

void InDoubtResolver::turn() {
  const Map& map = context_.map;
  if (std::exchange(roll_, map.roll().number) != map.roll().number) {
    begin_at_ = map.roll().pending.empty() ? kNever : context_.now + context_.options.node_timeout / 2;
  }
  proposer.check();
  if (proposer.step() == Proposer::Step::kChosen) {
    const Record& record = proposer.claimed();
    proposer.publish(confirm(map, record, context_.self()).events);
    context_.broadcast(News{.records = {record}});
    context_.learn(record);
  }
  if (proposer.step() == Proposer::Step::kDeciding) {
    if (const Record* base = proposer.base()) {
      proposer.claim(*base);
    } else {
      proposer.end();
    }
  }
  if (context_.due(begin_at_) && proposer.may_begin()) begin_next();
  proposer.repeat();
}

}  // namespace quorate::cluster
