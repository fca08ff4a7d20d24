#include "cluster/shard/vacancy.h"

#include "cluster/state/succession.h"

namespace quorate::cluster {

Vacancy::Vacancy(const Timing& timing, Tenure tenure, Instant now, Random& random)
    : timing_(timing),
      tenure_(tenure),
      since_(now),
      settle_at_(now + timing.settle_after + jittered(random, timing.stand_stagger)),
      settle_wait_(timing.settle_repeat_first) {}

// Believed only for a while after its last answer, since the rival may be one that can send but not hear.
void Vacancy::rival_at_work(Instant now, std::uint64_t answers) {
  if (answers > rival_answers_) {
    rival_answers_ = answers;
    rival_gained_ = std::min(now, since_ + timing_.give_way_longest);
  }
  rival_seen_ = std::min(now, rival_gained_ + timing_.live_copies_first);
}

Instant Vacancy::turn_to_stand(const LocalMap& map, const Record& record, bool under_way,
                               Instant rival_due) const {
  const auto turn_among = [&](const std::vector<const NodeEntry*>& candidates) -> Instant {
    const auto rank = std::ranges::find(candidates, &map.self()) - candidates.begin();
    const Instant turn = (under_way ? since_ : std::max(since_, rival_seen_)) + timing_.stand_stagger * rank;
    return rank > 0 ? std::max(turn, rival_due) : turn;
  };
  const std::vector<const NodeEntry*> live = live_candidates(map, record);
  if (record.find(map.self().copy)) return turn_among(live);
  const Instant turn = turn_among(restarted_candidates(map, record));
  return live.empty() ? turn : std::max({turn, since_ + timing_.live_copies_first, rival_due});
}

Instant Vacancy::turn_to_settle() const { return std::max(settle_at_, rival_seen_ + timing_.stand_stagger); }

void Vacancy::began_settling(Instant now) {
  settle_at_ = now + settle_wait_;
  settle_wait_ = std::min(2 * settle_wait_, timing_.settle_repeat_longest);
}

}  // namespace quorate::cluster
