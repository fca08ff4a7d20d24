#include "cluster/shard/tenure_check.h"

#include "base/testing.h"
#include "cluster/gossip/gossip.h"
#include "cluster/paxos/proposer.h"
#include "cluster/state/doubt.h"

namespace quorate::cluster {

void TenureCheck::on(const Sender& from, const TenureAnswer& answer) {
  const Roll& roll = map_.roll();
  if (!asked_ || answer.nonce != nonce_ || roll.number != roll_ || from.roll != roll_ ||
      !roll.seats_run(from.node, from.run))
    return;
  if (!answer.latest) {
    if (canvass_.repeated()) challenged_ = map_.epoch(shard_of(Epoch(asked_->tenure.value)));
    return;
  }
  tally_.count(*roll.seat_of(from.node));
  if (!tally_.majority()) return;
  QUORATE_PROBE("confirmed_by_voters");
  orders_.add(replication::Confirmed{asked_->tenure, asked_->round});
  if (wanted_ == asked_) wanted_.reset();
  asked_.reset();
}

// The node that has the voter's address would send clients back.
void TenureCheck::on(const Sender&, const NotHere& not_here) {
  if (silence_ && key_of(silence_->voter) == not_here.key) silence_.reset();
}

void TenureCheck::heard_from(const NodeId& node) {
  if (silence_ && silence_->voter == node) silence_.reset();
}

std::optional<NodeId> TenureCheck::voter_beyond_the_cut() const {
  if (!silence_ || !timers_.reached(silence_->since + timing_.isolated_after)) return std::nullopt;
  return silence_->voter;
}

// A voter that has restarted ignores the question too, but it would send clients back here.
void TenureCheck::probe_one_of(std::vector<NodeId> voters) {
  std::erase(voters, map_.id);
  if (silence_ && std::ranges::count(voters, silence_->voter) == 0) silence_.reset();
  if (voters.empty()) return;
  if (!silence_) silence_ = {voters[voters_tried_++ % voters.size()], timers_.now()};
  outbox_.send(silence_->voter, make_probe(map_, false, false));
}

void TenureCheck::turn() {
  const Record* record = map_.led_record();
  if (wanted_ && (!record || record->tenure != wanted_->tenure || record->eligible.empty() ||
                  in_question(map_, *record)))
    wanted_.reset();
  if (asked_ && (!wanted_ || asked_->tenure != wanted_->tenure || roll_ != map_.roll().number))
    asked_.reset();
  if (!asked_) silence_.reset();
  if (wanted_ && !asked_ && timers_.reached_or_wake(next_question_)) {
    asked_ = wanted_;
    ++nonce_;
    roll_ = map_.roll().number;
    tally_ = Tally(map_.roll());
    next_question_ = timers_.now() + timing_.tenure_check_per_seat * map_.seats();
    canvass_.start(timing_.first_repeat(map_.seats()), timing_.longest_repeat(map_.seats()));
  }
  if (!asked_) return;
  if (canvass_.fire()) {
    canvass_.ask(silent_seats(map_, tally_, canvass_.repeated()), TenureQuestion{asked_->tenure, nonce_});
    if (canvass_.repeated()) probe_one_of(silent_seats(map_, tally_, false));
  }
}

}  // namespace quorate::cluster
