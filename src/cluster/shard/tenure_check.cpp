#include "cluster/shard/tenure_check.h"

#include "base/testing.h"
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
  canvass_.answered(tally_.total());
  if (!tally_.majority()) return;
  QUORATE_PROBE("confirmed_by_voters");
  orders_.add(replication::Confirmed{asked_->tenure, asked_->round});
  if (wanted_ == asked_) wanted_.reset();
  asked_.reset();
}

void TenureCheck::turn() {
  const Record* record = map_.led_record();
  if (wanted_ && (!record || record->tenure != wanted_->tenure || record->eligible.empty() ||
                  in_question(map_, *record)))
    wanted_.reset();
  if (asked_ && (!wanted_ || asked_->tenure != wanted_->tenure || roll_ != map_.roll().number))
    asked_.reset();
  if (wanted_ && !asked_ && timers_.reached_or_wake(next_question_)) {
    asked_ = wanted_;
    ++nonce_;
    roll_ = map_.roll().number;
    tally_ = Tally(map_.roll());
    next_question_ = timers_.now() + timing_.tenure_check_per_seat * map_.seats();
    canvass_.start(timing_.first_repeat(map_.seats()), timing_.longest_repeat(map_.seats()));
  }
  if (!asked_) return;
  if (canvass_.fire())
    canvass_.ask(silent_seats(map_, tally_, canvass_.repeated()), TenureQuestion{asked_->tenure, nonce_});
  canvass_.follow_up();
}

}  // namespace quorate::cluster
