#include "cluster/paxos/proposer.h"

#include "base/check.h"
#include "base/testing.h"

namespace quorate::cluster {

std::vector<NodeId> silent_seats(const Map& map, const Tally& tally, bool failed_too) {
  const Roll& roll = map.roll();
  std::vector<NodeId> nodes;
  for (std::size_t seat = 0; seat < roll.seats.size(); ++seat) {
    const NodeEntry* entry = tally.has(seat) ? nullptr : map.node(roll.seats[seat].node);
    if (entry && (failed_too || entry->alive())) nodes.push_back(entry->id);
  }
  return nodes;
}

Duration longest_repeat(const Map& map) { return 200ms + 2ms * map.roll().seats.size(); }

void start_repeats(Backoff& timer, const Context& context) {
  timer.start(context.now, 30ms + 1ms * context.map.roll().seats.size(), longest_repeat(context.map));
}

void Proposer::begin(ShardId shard, std::optional<Evidence> evidence) {
  const Map& map = context_.map;
  ++context_.stats.ballots;
  context_.top_ballot_number = std::max(context_.top_ballot_number, map.top_ballot_number()) + 1;
  epoch_ = make_epoch(context_.top_ballot_number, shard);
  known_ = map.epoch(shard);
  roll_ = map.roll().number;
  evidence_ = std::move(evidence);
  tally_ = Tally(map.roll());
  returned_.reset();
  step_ = Step::kVoting;
  start_repeats(timer_, context_);
}

const Record* Proposer::base() const {
  const Record* chosen = context_.map.record(shard_of(epoch_));
  return returned_ && (!chosen || returned_->epoch > chosen->epoch) ? &*returned_ : chosen;
}

void Proposer::claim(Record record) {
  QUORATE_CHECK(step_ == Step::kDeciding);
  claimed_ = std::move(record);
  claimed_.epoch = epoch_;
  context_.out.claimed.push_back({claimed_, base() ? base()->epoch : Epoch()});
  tally_ = Tally(context_.map.roll());
  step_ = Step::kClaiming;
  start_repeats(timer_, context_);
}

void Proposer::publish(std::vector<Event> events) {
  for (Event& event : events) {
    context_.stats.take_overs += event.kind == "take-over";
    context_.stats.evictions += event.kind == "evict";
    event.epoch = epoch_;
    event.voters = voters_;
    event.seats = seats_;
    context_.log(std::move(event));
  }
  context_.out.chosen.push_back(claimed_);
  end();
}

std::optional<std::size_t> Proposer::seat_of(const Sender& from, Epoch epoch) const {
  const Roll& roll = context_.map.roll();
  if (epoch != epoch_ || roll.number != roll_ || (from.roll != roll_ && !QUORATE_BROKEN("S12_one_roll")))
    return std::nullopt;
  return roll.seats_run(from.node, from.run) || QUORATE_BROKEN("S12_restart") ? roll.seat_of(from.node)
                                                                              : std::nullopt;
}

void Proposer::on(const Sender& from, const Promise& vote) {
  const auto seat = seat_of(from, vote.epoch);
  if (!seat || step_ != Step::kVoting) return;
  if (vote.proposer != context_.run && !QUORATE_BROKEN("S7_same_run")) return;
  if (vote.accepted && vote.accepted->shard() == shard_of(epoch_) && !QUORATE_BROKEN("S8_highest") &&
      (!returned_ || vote.accepted->epoch > returned_->epoch)) {
    returned_ = vote.accepted;
  }
  tally_.count(*seat);
  if (tally_.majority()) step_ = Step::kDeciding;
}

void Proposer::on(const Sender& from, const Accepted& accepted) {
  const auto seat = seat_of(from, accepted.epoch);
  if (!seat || step_ != Step::kClaiming) return;
  tally_.count(*seat);
  if (!tally_.majority()) return;
  step_ = Step::kChosen;
  voters_ = tally_.voters(context_.map.roll());
  seats_ = context_.map.roll().seats.size();
  refusals_ = 0;
}

void Proposer::on(const Sender& from, const Reject& refusal) {
  context_.learn(refusal.facts);
  context_.top_ballot_number = std::max(context_.top_ballot_number, ballot_number_of(refusal.voted));
  if (!seat_of(from, refusal.epoch) || step_ != Step::kVoting) {
    // A late refusal of the vote says nothing of the claim, unless a rival has been promised more.
    if (step_ != Step::kClaiming || refusal.epoch != epoch_ || refusal.voted <= epoch_) return;
  }
  step_ = Step::kIdle;
  not_before_ = context_.now + context_.random.between(0ms, 10ms * (1 << std::min(refusals_++, 6U)));
}

void Proposer::check() {
  if (step_ == Step::kIdle || step_ == Step::kChosen) return;
  const Epoch chosen = context_.map.epoch(shard_of(epoch_));
  if (roll_ != context_.map.roll().number || chosen >= epoch_ ||
      (step_ == Step::kVoting && chosen != known_)) {
    QUORATE_PROBE("ballot_overtaken");
    step_ = Step::kIdle;
  }
}

void Proposer::repeat() {
  if ((step_ != Step::kVoting && step_ != Step::kClaiming) || !timer_.fire(context_)) return;
  const std::vector<NodeId> voters = silent_seats(context_.map, tally_, timer_.repeated());
  if (step_ == Step::kVoting) {
    context_.ask(voters, Prepare{epoch_, known_, evidence_}, timer_);
  } else {
    context_.ask(voters, Accept{claimed_}, timer_);
  }
}

}  // namespace quorate::cluster
