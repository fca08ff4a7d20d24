#include "cluster/shard/join_watch.h"

#include <fmt/format.h>

#include "base/testing.h"

namespace quorate::cluster {

void JoinWatch::on(const replication::Advanced& advanced) {
  const Instant now = timers_.now();
  if (advanced.tenure != attempt_.tenure) return;
  if (advanced.caught_up) attempt_.caught_up_at = std::min(attempt_.caught_up_at, now);
  if (attempt_.caught_up_at != kNever && timers_.reached(attempt_.caught_up_at + timing_.unadmitted_after))
    return;
  attempt_.stalled = false;
  attempt_.fruitless = {};
  counted_to_ = kNever;
}

// Another node would do no better.
bool JoinWatch::must_wait(const Record* record) const {
  const bool loads =
      assignment_.status()->phase == replication::Status::Phase::kLoading &&
      std::ranges::count(map_.self().vitals.problems, Vitals::kTooSmall, &Vitals::Problem::kind) == 0;
  return !record || record->retired() || map_.gone(record->primary()) || !map_.self().staying() || loads ||
         assignment_.awaits_turn_to_rebuild();
}

void JoinWatch::turn() {
  const Instant now = timers_.now();
  if (const Instant since = std::exchange(counted_to_, kNever); since != kNever)
    attempt_.fruitless += now - since;
  const std::optional<ShardId> shard = assignment_.wanted_shard();
  const Record* record = shard ? map_.record(*shard) : nullptr;
  const Tenure tenure = record ? record->tenure : Tenure();
  if (record && record->find(assignment_.status()->copy)) {
    attempt_ = {};
    return;
  }
  if (shard != attempt_.shard || tenure != attempt_.tenure)
    attempt_ = {shard, tenure, attempt_.stalled && !shard};

  // A joiner's clock runs until it has stalled, and a spare's until that is forgotten.
  if (shard ? attempt_.stalled || must_wait(record) : !attempt_.stalled) return;
  counted_to_ = now;
  if (!timers_.reached_or_wake(now - attempt_.fruitless +
                               (shard ? timing_.stalled_after : timing_.stall_remembered)))
    return;
  attempt_.stalled = shard.has_value();
  if (!shard) return;
  QUORATE_PROBE("join_stalled");
  log_.add({.kind = EventKind::kHeal,
            .text = fmt::format(
                "this node makes no progress in catching up with shard {}, so another will be tried",
                shard->value),
            .shard = shard,
            .node = map_.id});
}

}  // namespace quorate::cluster
