#include "cluster/shard/cold_start.h"

#include "cluster/state/doubt.h"

namespace quorate::cluster {

void ColdStart::tell_primary() {
  const Record* record = map_.home_record();
  if (!record || map_.leading() || !record->find(map_.self().copy) || !in_question(map_, *record) ||
      !timers_.reached_or_wake(next_word_))
    return;
  const StandBy word{record->tenure, map_.self().copy};
  outbox_.send(record->primary().node, word);
  outbox_.send_by_way_of(detours_.next(map_.roll()), record->primary().node, word);
  timers_.wake_by(next_word_ = timers_.now() + timing_.ask_again);
}

void ColdStart::on(const Sender& from, const StandBy& stand_by) {
  if (!map_.leading() || stand_by.tenure != map_.led_tenure()) return;
  if (std::exchange(heard_in_, stand_by.tenure) != stand_by.tenure) standing_by_.clear();
  standing_by_[stand_by.copy] = from.roll;
}

bool ColdStart::replicas_stand_by() const {
  const Record& record = *map_.led_record();
  return ended_ != record.tenure &&
         std::ranges::all_of(record.in_sync | std::views::drop(1), [&](const Member& member) {
           const auto said = standing_by_.find(member.copy);
           return heard_in_ == record.tenure && said != standing_by_.end() &&
                  said->second == map_.roll().number;
         });
}

void ColdStart::end_if_forgettable(Epoch claimed) {
  const Record& record = *map_.led_record();
  const std::uint64_t number = ballot_number_of(claimed);
  const std::uint64_t cold_from = map_.roll().cold_from;
  // A record from after a cold renewal can arrive before its roll.
  const bool before_cold_renewal =
      cold_from == 0 ? number < million_of(map_.top_ballot_number())
                     : number < cold_from || number + kLeastColdStep <= ballot_number_of(record.epoch);
  if (before_cold_renewal && std::exchange(ended_, record.tenure) != record.tenure)
    orders_.add(replication::StartAnew{map_.self().copy});
}

}  // namespace quorate::cluster
