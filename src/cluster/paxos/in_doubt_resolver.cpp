#include "cluster/paxos/in_doubt_resolver.h"

#include "base/testing.h"
#include "cluster/state/changes.h"

namespace quorate::cluster {

void InDoubtResolver::begin_next() {
  const auto& pending = map_.roll().pending;
  const auto doubted =
      std::ranges::find_if(pending, [&](const Record& record) { return map_.in_doubt(record.shard()); });
  if (doubted == pending.end()) {
    begin_at_ = kNever;
  } else if (map_.rebalancer() == &map_.self() && !map_.self().leaving) {
    QUORATE_PROBE("rebalancer_settles");
    proposer_.begin(doubted->shard(), std::nullopt);
  }
}

void InDoubtResolver::turn() {
  if (std::exchange(roll_, map_.roll().number) != map_.roll().number) {
    begin_at_ = map_.roll().pending.empty() ? kNever : timers_.now() + timing_.resolve_after;
  }
  proposer_.end_if_overtaken();
  if (proposer_.step() == Proposer::Step::kChosen) {
    const Record& record = proposer_.claimed();
    proposer_.publish(confirm(map_, record, map_.self()).events);
    outbox_.broadcast(News{.records = {record}});
    learner_.learn(record);
  }
  if (proposer_.step() == Proposer::Step::kDeciding) {
    if (const Record* base = proposer_.base()) {
      proposer_.claim(*base);
    } else {
      proposer_.end();
    }
  }
  if (timers_.reached_or_wake(std::max(begin_at_, proposer_.rival_due())) && proposer_.may_begin())
    begin_next();
  proposer_.repeat();
}

}  // namespace quorate::cluster
