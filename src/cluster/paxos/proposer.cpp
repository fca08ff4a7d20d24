#include "cluster/paxos/proposer.h"

#include "base/check.h"
#include "base/testing.h"

namespace quorate::cluster {
namespace {

// A rival may have to begin again, and then needs two phases, each of which waits for a majority.
constexpr unsigned kRoundTripsForRival = 6;

}  // namespace

std::vector<NodeId> silent_seats(const Map& map, const Tally& tally, bool failed_too) {
  const Roll& roll = map.roll();
  std::vector<NodeId> nodes;
  for (std::size_t seat = 0; seat < roll.seats.size(); ++seat) {
    const NodeEntry* entry = tally.has(seat) ? nullptr : map.node(roll.seats[seat].node);
    if (entry && (failed_too || entry->alive())) nodes.push_back(entry->id);
  }
  return nodes;
}

void Proposer::open(Epoch epoch, Step step) {
  QUORATE_CHECK(step_ == Step::kIdle && map_.formed() && epoch > epoch_);
  if (map_.epoch(shard_of(epoch)) != known_) rival_needs_ = {};
  rival_due_ = {};
  opened_at_ = timers_.now();
  asked_at_ = kNever;
  epoch_ = epoch;
  known_ = map_.epoch(shard_of(epoch));
  roll_ = map_.roll().number;
  tally_ = Tally(map_.roll());
  returned_.reset();
  step_ = step;
}

void Proposer::canvass(Petition::Request request) {
  canvass_.start(timing_.first_repeat(map_.seats()), timing_.longest_repeat(map_.seats()));
  if (outbox_.large_roll()) canvass_.hand_over(std::move(request), true);
}

void Proposer::begin(ShardId shard, std::optional<Evidence> evidence) {
  begin_quietly(shard);
  ask_now(std::move(evidence));
}

void Proposer::begin_quietly(ShardId shard) {
  open(numbers_.next(map_, shard), Step::kVoting);
  evidence_.reset();
  canvass_.stop();
}

void Proposer::ask_now(std::optional<Evidence> evidence) {
  if (step_ != Step::kVoting) return;
  evidence_ = std::move(evidence);
  asked_at_ = std::min(asked_at_, timers_.now());
  canvass(request());
}

// No epoch lies between the chosen record, or the start of the roll, and this one. So a first phase could
// only return that record.
std::optional<Epoch> Proposer::reserved_epoch() const {
  const Record* record = map_.led_record();
  if (!record || (map_.in_doubt(record->shard()) && !QUORATE_BROKEN("S16_doubt"))) return std::nullopt;
  std::uint64_t number = std::max(ballot_number_of(record->epoch), map_.roll().ballot_number) + 1;
  if (QUORATE_BROKEN("S16_next")) number = next_open_number(std::max(number, ballot_number_of(epoch_))) + 1;
  const Epoch epoch = make_epoch(number, record->shard());
  return number % kBallotStride != 0 && epoch > epoch_ ? std::optional(epoch) : std::nullopt;
}

void Proposer::begin_reserved() {
  QUORATE_PROBE("reserved_epoch");
  numbers_.count_reserved();
  open(reserved_epoch().value(), Step::kDeciding);
}

const Record* Proposer::base() const {
  const Record* chosen = map_.record(shard_of(epoch_));
  return returned_ && (!chosen || returned_->epoch > chosen->epoch) ? &*returned_ : chosen;
}

void Proposer::claim(Record record) {
  QUORATE_CHECK(step_ == Step::kDeciding);
  QUORATE_CHECK(record.shard() == shard_of(epoch_) && record.tenure.value <= epoch_.value);
  claimed_ = std::move(record);
  claimed_.epoch = epoch_;
  log_.claimed({claimed_, base() ? base()->epoch : Epoch()});
  for (const Member& member : base() ? std::span(base()->in_sync) : std::span<const Member>()) {
    const NodeEntry* dropped = claimed_.find(member.node) ? nullptr : map_.node(member.node);
    if (dropped) outbox_.coordinators().keep_away_from(*dropped);
  }
  tally_ = Tally(map_.roll());
  step_ = Step::kClaiming;
  canvass(Accept{claimed_});
}

void Proposer::publish(std::vector<Event> events) {
  QUORATE_CHECK(step_ == Step::kChosen);
  for (Event& event : events) {
    event.epoch = epoch_;
    event.voters = voters_;
    event.seats = seats_;
    log_.add(std::move(event));
  }
  log_.chosen(claimed_);
  end();
}

std::optional<std::size_t> Proposer::seat_of(const Sender& from, Epoch epoch) const {
  const Roll& roll = map_.roll();
  if (epoch != epoch_ || roll.number != roll_ || (from.roll != roll_ && !QUORATE_BROKEN("S12_one_roll")))
    return std::nullopt;
  return roll.seats_run(from.node, from.run) || QUORATE_BROKEN("S12_restart") ? roll.seat_of(from.node)
                                                                              : std::nullopt;
}

void Proposer::count(const auto& seats) {
  answers_ -= tally_.total();
  tally_.count(seats);
  answers_ += tally_.total();
  if (!tally_.majority()) return;
  if (step_ == Step::kVoting) {
    step_ = Step::kDeciding;
    if (asked_at_ != kNever) vote_time_ = std::max(timers_.now() - asked_at_, vote_time_ * 3 / 4);
    return;
  }
  step_ = Step::kChosen;
  voters_ = tally_.voters(map_.roll());
  seats_ = map_.seats();
  refusals_ = 0;
}

void Proposer::on(const Sender& from, const Promise& vote) {
  const auto seat = seat_of(from, vote.epoch);
  if (!seat || step_ != Step::kVoting) return;
  if (vote.proposer != map_.run && !QUORATE_BROKEN("S7_same_run")) return;
  if (vote.accepted && vote.accepted->shard() == shard_of(epoch_) && !QUORATE_BROKEN("S8_highest") &&
      (!returned_ || vote.accepted->epoch > returned_->epoch)) {
    returned_ = vote.accepted;
  }
  count(*seat);
}

void Proposer::on(const Sender& from, const Unreachable& report) {
  if (QUORATE_BROKEN("N3_promise")) return on(from, Promise{epoch_, std::nullopt, map_.run});
  if (report.promise) on(from, *report.promise);
}

void Proposer::on(const Sender& from, const Accepted& accepted) {
  const auto seat = seat_of(from, accepted.epoch);
  if (seat && step_ == Step::kClaiming) count(*seat);
}

// It may be on this ballot's own petition, or on a check that carried its Prepare.
void Proposer::on(const Sender& from, const Ruling& ruling) {
  canvass_.on(ruling);
  if (ruling.epoch != epoch_ || ruling.proposer != map_.run || from.roll != roll_ ||
      map_.roll().number != roll_)
    return;
  if (step_ == Step::kVoting) return count(ruling.promised);
  if (step_ == Step::kClaiming) count(ruling.accepted);
}

void Proposer::on(const Sender& from, const Reject& refusal) {
  learner_.learn(refusal.facts);
  numbers_.saw(refusal.voted);
  if (!seat_of(from, refusal.epoch) || step_ != Step::kVoting) {
    // A late refusal of the vote says nothing of the claim, unless a rival has been promised more.
    if (step_ != Step::kClaiming || refusal.epoch != epoch_ || refusal.voted <= epoch_) return;
  }
  step_ = Step::kIdle;
  not_before_ =
      timers_.now() + random_.between(0ms, timing_.reject_backoff * (1 << std::min(refusals_++, 6U)));
  if (refusal.voted < epoch_) return;
  // One late refusal may have been held up by a cut. Only if they go on coming late is a ballot that slow.
  const Duration measured = kRoundTripsForRival * (timers_.now() - opened_at_);
  const auto [least, most] = std::minmax(measured, timing_.give_way_longest);
  rival_needs_ = std::clamp((measured == most ? 4 : 2) * rival_needs_, least, most);
  rival_due_ = timers_.now() + rival_needs_;
}

void Proposer::end_if_overtaken() {
  if (step_ == Step::kIdle || step_ == Step::kChosen) return;
  const Epoch chosen = map_.epoch(shard_of(epoch_));
  if (roll_ != map_.roll().number || chosen >= epoch_ || (step_ == Step::kVoting && chosen != known_)) {
    QUORATE_PROBE("ballot_overtaken");
    step_ = Step::kIdle;
  }
}

void Proposer::repeat() {
  if (step_ == Step::kIdle) timers_.wake_if_ahead(not_before_);
  if (step_ != Step::kVoting && step_ != Step::kClaiming) return;
  if (canvass_.fire()) {
    canvass_.ask(silent_seats(map_, tally_, canvass_.repeated()),
                 step_ == Step::kVoting ? Message(request()) : Accept{claimed_});
  }
}

}  // namespace quorate::cluster
