#include "cluster/paxos/renewal_scheduler.h"

#include "cluster/state/seating.h"

namespace quorate::cluster {
namespace {

constexpr std::size_t kStaggeredRanks = 4;
constexpr Duration kNeedRecursWithin = 10s;

}  // namespace

bool RenewalScheduler::elections_pending() const {
  return detector_.busy() || std::ranges::any_of(map_.active_records(), [&](const Record& record) {
           const std::size_t live = map_.live_copies(record);
           const NodeEntry* primary = map_.node(record.primary().node);
           return (live > 0 && live < record.in_sync.size()) || (live > 1 && primary && primary->draining);
         });
}

// Elections get the whole wait, even if hand-overs have used up most of it when a rack dies.
bool RenewalScheduler::waits_for_ballots() {
  const Instant now = timers_.now();
  const bool elections = elections_pending();
  if (!std::exchange(elections_seen_, elections) && elections) elections_since_ = now;
  const Duration wait = timing_.wait_for_elections + std::max(store_.election_time(), slowest_election_);
  const Instant since = std::clamp(elections_since_, needed_since_, needed_since_ + wait);
  // By then their news has come. A driver without it would be sent every new record by every voter.
  const Instant ballots_over = store_.last_ballot() + timing_.lull(map_.seats()) * 5 / 4;
  return now < since + wait && (elections || !timers_.reached(ballots_over));
}

// No ballot can pass until another driver has finished its renewal.
bool RenewalScheduler::driver_is_lost() const {
  const auto seat = std::ranges::find(map_.roll().seats, store_.table().seal.driver, &Seat::run);
  const NodeEntry* driver = seat == map_.roll().seats.end() ? nullptr : map_.node(seat->node);
  return driver && !driver->alive();
}

// The first few live seats go one by one, and the rest far behind them.
std::size_t RenewalScheduler::rank() const {
  std::size_t rank = 0;
  for (const Seat& seat : map_.roll().seats) {
    if (seat.node == map_.id || rank == kStaggeredRanks) break;
    const NodeEntry* entry = map_.node(seat.node);
    if (entry && entry->alive()) ++rank;
  }
  return rank;
}

Duration RenewalScheduler::pace() const {
  return rank() == kStaggeredRanks ? timing_.late_rank_survey_gap : timing_.survey_pace(map_.nodes().size());
}

Duration RenewalScheduler::stagger() const {
  const Roll& roll = map_.roll();
  const Duration step =
      timing_.renewal_stagger + timing_.renewal_stagger_per_seat * roll.seats.size() + 4 * store_.latency();
  return step * rank() + timing_.late_rank_stagger * (rank() == kStaggeredRanks ? *roll.seat_of(map_.id) : 0);
}

std::optional<std::vector<Seat>> RenewalScheduler::look() {
  const Instant now = timers_.now();
  look_at_ = kNever;
  if (!map_.roll().seat_of(map_.id)) return std::nullopt;
  std::vector<Seat> wanted = wanted_seats(map_);
  const bool sealed = store_.table().sealed();
  const bool current = wanted == map_.roll().seats && map_.common_level() == map_.roll().level;
  if (!sealed && (current || map_.cluster_stopping())) {
    current_since_ = std::min(current_since_, now);
    return std::nullopt;
  }
  // A voter that refutes each FAIL would start the wait again and again. Any other new need gets all of it.
  if (const Instant ended = std::exchange(current_since_, kNever); ended != kNever) {
    const bool recurs = std::exchange(last_wanted_, wanted) == wanted && now < ended + kNeedRecursWithin;
    recurrences_ = recurs ? recurrences_ + 1 : 0;
    if (recurrences_ < 2) forget_need();
  }
  needed_since_ = std::min(needed_since_, now);
  if (!sealed && waits_for_ballots()) {
    look_at_ = now + pace();
    return std::nullopt;
  }
  if (ripe_since_ == kNever) ripe_since_ = now;
  const Instant my_turn =
      ripe_since_ + stagger() + (sealed ? timing_.renewal_stagger + 4 * store_.latency() : 0ms);
  if (now < my_turn && !(sealed && rank() == 0 && driver_is_lost())) {
    look_at_ = my_turn;
    return std::nullopt;
  }
  return wanted;
}

std::optional<std::vector<Seat>> RenewalScheduler::poll() {
  if (revision_.advance(map_)) look_at_ = std::min(look_at_, timers_.now() + pace());
  if (!timers_.reached_or_wake(look_at_)) return std::nullopt;
  std::optional<std::vector<Seat>> wanted = look();
  timers_.wake_by(look_at_);
  return wanted;
}

void RenewalScheduler::give_way(Duration time) {
  ripe_since_ = timers_.now() + time;
  look_at_ = std::min(look_at_, ripe_since_);
}

}  // namespace quorate::cluster
