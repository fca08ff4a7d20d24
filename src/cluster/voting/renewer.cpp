#include "cluster/voting/renewer.h"

#include <fmt/format.h>

#include "base/testing.h"
#include "cluster/voting/ballot.h"
#include "cluster/voting/seating.h"

namespace quorate::cluster {
namespace {

constexpr Duration kWaitForElections = 1500ms;  // A renewal stalls ballots, so it lets them finish first.
constexpr Duration kStagger = 250ms;
constexpr std::size_t kStaggeredRanks = 4;
constexpr Duration kPreVoteFor = 1s;

}  // namespace

bool Renewer::elections_pending() const {
  const Map& map = context_.map;
  return detector_.busy() || std::ranges::any_of(map.active_records(), [&](const Record& record) {
           const std::size_t live = map.live_copies(record);
           return (live > 0 && live < record.in_sync.size()) ||
                  (live > 1 && map.node(record.primary().node) && map.node(record.primary().node)->draining);
         });
}

// The first few live seats go one by one, and the rest far behind them.
std::size_t Renewer::rank() const {
  std::size_t rank = 0;
  for (const Seat& seat : context_.map.roll().seats) {
    if (seat.node == context_.id || rank == kStaggeredRanks) break;
    const NodeEntry* entry = context_.map.node(seat.node);
    if (entry && entry->alive()) ++rank;
  }
  return rank;
}

Duration Renewer::pace() const { return rank() == kStaggeredRanks ? 1s : context_.survey_pace(); }

Duration Renewer::stagger() const {
  const Roll& roll = context_.map.roll();
  const Duration step = kStagger + 1ms * roll.seats.size() + 4 * ledger_.latency();
  return step * rank() + 20ms * (rank() == kStaggeredRanks ? *roll.seat_of(context_.id) : 0);
}

void Renewer::consider() {
  const Map& map = context_.map;
  const Instant now = context_.now;
  look_at_ = kNever;
  if (!map.roll().seat_of(context_.id)) return;
  wanted_ = wanted_seats(map);
  const bool sealed = ledger_.table().sealed();
  if (!sealed && (wanted_ == map.roll().seats || context_.cluster_stopping())) {
    needed_since_ = ripe_since_ = kNever;
    return;
  }
  needed_since_ = std::min(needed_since_, now);
  if (!sealed && now < needed_since_ + kWaitForElections && elections_pending()) {
    look_at_ = now + pace();
    return;
  }
  if (ripe_since_ == kNever) ripe_since_ = now;
  const Instant my_turn = ripe_since_ + stagger() + (sealed ? kStagger + 4 * ledger_.latency() : 0ms);
  if (now < my_turn) {
    look_at_ = my_turn;
    return;
  }
  nonce_ = context_.random.nonzero();
  present_.clear();
  enter(Step::kPreVote);
}

void Renewer::enter(Step step) {
  step_ = step;
  step_began_ = context_.now;
  reported_ = 0;
  tally_ = Tally(context_.map.roll());
  start_repeats(timer_, context_);
  if (step == Step::kIdle) look_at_ = context_.now;
}

bool Renewer::count(const Sender& from, Tally::Voice voice) {
  const Roll& roll = context_.map.roll();
  if (roll.number != roll_ || from.roll != roll_) return false;
  const auto seat = roll.seat_of(from.node);
  if (seat) tally_.count(*seat, voice);
  return seat && voice != Tally::Voice::kNone;
}

// The new roll must be able to act, or sealing the old one would only do harm. Nor may its cold start depend
// on a newcomer that has not answered, which only this node's map may take for alive.
bool Renewer::wanted_roll_is_viable() const {
  const Map& map = context_.map;
  if (present_.size() <= wanted_.size() / 2) return false;
  const std::size_t unheard = std::ranges::count_if(wanted_, [&](const Seat& seat) {
    return !present_.contains(seat.node) && !map.roll().seat_of(seat.node);
  });
  return unheard + cold_quorum(wanted_.size(), cold_margin(map, wanted_)) <= wanted_.size();
}

void Renewer::on(const Sender& from, const Present& present) {
  if (step_ != Step::kPreVote || present.nonce != nonce_) return;
  count(from, present.voice);
  if (std::ranges::binary_search(wanted_, Seat{from.node, from.run})) present_.insert(from.node);
  ballot_.round = std::max(ballot_.round, present.seal.round);
  if (!tally_.renewal_quorum() || !wanted_roll_is_viable()) return;
  ballot_ = {ballot_.round + 1, context_.run};
  top_round_ = 0;
  accepted_.clear();
  claim_.reset();
  enter(Step::kSealing);
}

void Renewer::on(const Sender& from, const Sealed& sealed) {
  if (step_ != Step::kSealing || sealed.ballot != ballot_ || !count(from, sealed.voice)) return;
  for (const Record& record : sealed.chosen) context_.learn(record);
  if (!QUORATE_BROKEN("S11_merge_vote")) top_round_ = std::max(top_round_, sealed.round);
  for (const Record& record : sealed.accepted) keep_latest(accepted_, record);
  if (sealed.claim && (!claim_ || sealed.claim->ballot > claim_->ballot) && !QUORATE_BROKEN("S11_adopt"))
    claim_ = sealed.claim;
  if (!tally_.renewal_quorum()) return;

  if (claim_) QUORATE_PROBE("renewal_adopted");
  if (!tally_.majority()) QUORATE_PROBE("renewal_cold");
  claim_ = RenewalClaim{ballot_, claim_ ? claim_->renewal : merged_renewal()};
  if (QUORATE_BROKEN("S12_chosen")) return finish();
  enter(Step::kClaiming);
}

Renewal Renewer::merged_renewal() const {
  const Map& map = context_.map;
  const Roll& roll = map.roll();
  Renewal renewal{.number = roll.number + 1,
                  .margin = cold_margin(map, wanted_),
                  .round = std::max(top_round_, map.top_round())};
  for (std::uint16_t seat = 0; seat < roll.seats.size(); ++seat) {
    if (!std::ranges::binary_search(wanted_, roll.seats[seat])) renewal.unseated.push_back(seat);
  }
  std::ranges::set_difference(wanted_, roll.seats, std::back_inserter(renewal.seated));
  for (const Record& record : map.records()) {
    if (record.epoch > roll.floor(record.shard())) renewal.floors.push_back(record.epoch);
  }
  std::map<ShardId, Record> highest = accepted_;
  for (const Record& record : roll.pending) keep_latest(highest, record);
  for (const auto& [shard, record] : highest) {
    if (record.epoch <= map.epoch(shard) || QUORATE_BROKEN("S11_merge_record")) continue;
    QUORATE_PROBE("renewal_carries_pending");
    renewal.pending.push_back(record);
  }
  return renewal;
}

void Renewer::on(const Sender& from, const RenewalAccepted& accepted) {
  if (step_ == Step::kClaiming && accepted.ballot == ballot_ && count(from, accepted.voice) &&
      tally_.renewal_quorum())
    finish();
}

void Renewer::finish() {
  const Roll& roll = context_.map.roll();
  const Renewal& renewal = claim_->renewal;
  ++context_.stats.renewals;
  context_.log(
      {.kind = "renewal",
       .text = fmt::format("chose roll {} with {} of {} voters{}: {} seats out, {} in", renewal.number,
                           tally_.total(), roll.seats.size(), tally_.majority() ? "" : ", from their disks",
                           renewal.unseated.size(), renewal.seated.size()),
       .node = context_.id,
       .voters = tally_.voters(roll),
       .seats = static_cast<unsigned>(roll.seats.size())});
  // Other nodes learn of it from the header of their next probe.
  const std::vector<NodeId> old_seats = silent_seats(context_.map, Tally(roll), false);
  std::vector<NodeId> new_seats;
  for (const Seat& seat : renewal.seated) {
    if (!roll.seat_of(seat.node)) new_seats.push_back(seat.node);
  }
  gossip_.on(Sender{context_.header()}, renewal);
  context_.send(new_seats, renewal);
  context_.send(old_seats, RenewalChosen{ballot_});
  step_ = Step::kIdle;
  look_at_ = context_.now + kStagger;
}

void Renewer::on(const Sender& from, const Outbid& outbid) {
  if (step_ < Step::kSealing || from.roll != roll_ || outbid.seal <= ballot_) return;
  QUORATE_PROBE("renewal_outbid");
  enter(Step::kIdle);
  give_way(context_.jittered(kStagger));
}

// A slow step is no reason for the next rank to break in, while it gains answers. A driver that can send but
// not hear gains none, and so holds up no one.
void Renewer::report_progress() {
  if (step_ < Step::kSealing || std::exchange(reported_, tally_.total()) >= tally_.total()) return;
  QUORATE_PROBE("renewal_slow");
  context_.send(silent_seats(context_.map, Tally(context_.map.roll()), false), Driving{ballot_});
}

void Renewer::on(const Sender& from, const Driving& driving) {
  if (from.roll == roll_ && driving.ballot.driver != context_.run && driving.ballot >= ledger_.table().seal)
    give_way(longest_repeat(context_.map));
}

// Another driver is at work: give it `time`, and then a full turn.
void Renewer::give_way(Duration time) {
  if (step_ == Step::kPreVote) step_ = Step::kIdle;
  ripe_since_ = context_.now + time;
  look_at_ = std::min<Instant>(look_at_, context_.now + kStagger);
}

void Renewer::repeat() {
  const Map& map = context_.map;
  if (!timer_.fire(context_)) return;
  report_progress();
  std::vector<NodeId> nodes = silent_seats(map, tally_, step_ == Step::kPreVote || timer_.repeated());
  if (step_ == Step::kPreVote) {
    for (const Seat& seat : wanted_) {
      if (!map.roll().seat_of(seat.node) && !present_.contains(seat.node)) nodes.push_back(seat.node);
    }
    context_.send(nodes, PreVote{nonce_});
  } else if (step_ == Step::kSealing) {
    SealRequest request{ballot_};
    for (const Record& record : map.records()) {
      if (record.epoch > map.roll().floor(record.shard())) request.known.push_back(record.epoch);
    }
    context_.ask(nodes, request, timer_);
  } else {
    context_.ask(nodes, *claim_, timer_);
  }
}

void Renewer::turn() {
  const Map& map = context_.map;
  const Instant now = context_.now;
  if (std::exchange(roll_, map.roll().number) != map.roll().number) {
    step_ = Step::kIdle;
    needed_since_ = ripe_since_ = kNever;
  }
  const RenewalBallot seal = ledger_.table().seal;
  if (std::exchange(seal_seen_, seal) != seal && seal.driver != context_.run) give_way(kStagger);
  if (revision_.changed(map)) look_at_ = std::min(look_at_, now + pace());

  if (step_ == Step::kPreVote && context_.due(step_began_ + kPreVoteFor)) {
    // No quorum is in reach. The first ranks go on trying; the rest would only add noise.
    enter(Step::kIdle);
    ripe_since_ = now;
  }
  if (step_ == Step::kIdle && context_.due(look_at_)) {
    consider();
    context_.wake_by(look_at_);
  }
  if (step_ != Step::kIdle) repeat();
}

}  // namespace quorate::cluster
