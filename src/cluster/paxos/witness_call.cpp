#include "cluster/paxos/witness_call.h"

namespace quorate::cluster {

std::vector<Epoch> epochs_above_floors(const Map& map) {
  std::vector<Epoch> epochs;
  for (const Record& record : map.records()) {
    if (record.epoch > map.roll().floor(record.shard())) epochs.push_back(record.epoch);
  }
  return epochs;
}

void WitnessCall::begin() {
  timer_.start(timers_.now(), timing_.first_repeat(map_.seats()), timing_.longest_repeat(map_.seats()));
  fresh_ = false;
  if (std::exchange(roll_, map_.roll().number) != map_.roll().number) forget_answers();
}

void WitnessCall::ask_afresh() {
  if (!fresh_) {
    begin();
    forget_answers();
    fresh_ = true;
  }
  repeat();
}

void WitnessCall::forget_answers() {
  nonce_ = random_.nonzero();
  present_.clear();
}

void WitnessCall::repeat() {
  if (!timer_.fire(timers_)) return;
  std::vector<NodeId> silent;
  for (const NodeEntry& entry : map_.nodes()) {
    if (!present_.contains(entry.id) || !map_.has_heard(entry)) silent.push_back(entry.id);
  }
  outbox_.send(silent, PreVote{.nonce = nonce_, .known = epochs_above_floors(map_)});
}

void WitnessCall::on(const Sender& from, const PreVoteReply& reply) {
  if (reply.nonce != nonce_ || from.roll != roll_) return;
  for (const Record& record : reply.chosen) learner_.learn(record);
  present_.insert(from.node);
}

}  // namespace quorate::cluster
