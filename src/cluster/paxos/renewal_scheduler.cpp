#include "cluster/paxos/renewal_scheduler.h"

#include "cluster/state/seating.h"

namespace quorate::cluster {
namespace {

constexpr Duration kWaitForElections = 1500ms;  // A renewal stalls ballots, so it lets them finish first.
constexpr std::size_t kStaggeredRanks = 4;

}  // namespace

bool RenewalScheduler::elections_pending() const {
  const Map& map = context_.map;
  return detector_.busy() || std::ranges::any_of(map.active_records(), [&](const Record& record) {
           const std::size_t live = map.live_copies(record);
           const NodeEntry* primary = map.node(record.primary().node);
           return (live > 0 && live < record.in_sync.size()) || (live > 1 && primary && primary->draining);
         });
}

// The first few live seats go one by one, and the rest far behind them.
std::size_t RenewalScheduler::rank() const {
  std::size_t rank = 0;
  for (const Seat& seat : context_.map.roll().seats) {
    if (seat.node == context_.id || rank == kStaggeredRanks) break;
    const NodeEntry* entry = context_.map.node(seat.node);
    if (entry && entry->alive()) ++rank;
  }
  return rank;
}

Duration RenewalScheduler::pace() const { return rank() == kStaggeredRanks ? 1s : context_.survey_pace(); }

Duration RenewalScheduler::stagger() const {
  const Roll& roll = context_.map.roll();
  const Duration step = kStagger + 1ms * roll.seats.size() + 4 * store_.latency();
  return step * rank() + 20ms * (rank() == kStaggeredRanks ? *roll.seat_of(context_.id) : 0);
}

std::optional<std::vector<Seat>> RenewalScheduler::look() {
  const Map& map = context_.map;
  const Instant now = context_.now;
  look_at_ = kNever;
  if (!map.roll().seat_of(context_.id)) return std::nullopt;
  std::vector<Seat> wanted = wanted_seats(map);
  const bool sealed = store_.table().sealed();
  if (!sealed && (wanted == map.roll().seats || context_.cluster_stopping())) {
    needed_since_ = ripe_since_ = kNever;
    return std::nullopt;
  }
  needed_since_ = std::min(needed_since_, now);
  if (!sealed && now < needed_since_ + kWaitForElections && elections_pending()) {
    look_at_ = now + pace();
    return std::nullopt;
  }
  if (ripe_since_ == kNever) ripe_since_ = now;
  const Instant my_turn = ripe_since_ + stagger() + (sealed ? kStagger + 4 * store_.latency() : 0ms);
  if (now < my_turn) {
    look_at_ = my_turn;
    return std::nullopt;
  }
  return wanted;
}

std::optional<std::vector<Seat>> RenewalScheduler::due() {
  if (revision_.changed(context_.map)) look_at_ = std::min(look_at_, context_.now + pace());
  if (!context_.due(look_at_)) return std::nullopt;
  std::optional<std::vector<Seat>> wanted = look();
  context_.wake_by(look_at_);
  return wanted;
}

void RenewalScheduler::give_way(Duration time) {
  ripe_since_ = context_.now + time;
  look_at_ = std::min(look_at_, ripe_since_);
}

}  // namespace quorate::cluster
