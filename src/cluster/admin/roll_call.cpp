#include "cluster/admin/roll_call.h"

namespace quorate::cluster {

void RollCall::begin() {
  if (calling()) return;
  nonce_ = random_.nonzero();
  roll_ = map_.roll().number;
  tally_ = Tally(map_.roll());
  present_.clear();
  left_out_.clear();
  accepted_.clear();
  holdings_.clear();
  began_ = timers_.now();
  until_ = began_ + timing_.roll_call_lasts;
  timer_.start(timers_.now(), timing_.probe_every, timing_.probe_window / 2);
  turn();
}

void RollCall::on(const Sender& from, const PreVoteReply& present) {
  if (!calling() || present.nonce != nonce_ || overtaken()) return;
  present_.insert(from.node);
  if (present.left_out) left_out_.insert(from.node);
  if (const auto seat = map_.roll().seat_of(from.node); seat && !present.left_out)
    tally_.count(*seat, present.voice, present.receipt, present.standing);
  if (present.seal.ballot_number != 0) tally_.heed_receipts(false);
  for (const Record& record : present.accepted) keep_latest(accepted_, record);
  if (scope_ == Scope::kEveryone)
    holdings_[from.node] =
        present.holding.value_or(replication::Holding{replication::Holding::State::kUnread});
}

std::size_t RollCall::seats_present() const {
  return std::ranges::count_if(map_.roll().seats,
                               [this](const Seat& seat) { return present_.contains(seat.node); });
}

std::vector<NodeId> RollCall::awaited() const {
  const Roll& roll = map_.roll();
  std::vector<NodeId> nodes;
  if (overtaken() || (scope_ == Scope::kMajority && tally_.majority())) return nodes;
  // With no majority, nothing else shows which nodes are lost.
  const bool everyone =
      scope_ == Scope::kEveryone || timer_.repeated() || seats_present() == roll.seats.size();
  for (const NodeEntry& entry : map_.nodes()) {
    const bool asked = everyone || roll.seat_of(entry.id);
    const auto holding = holdings_.find(entry.id);
    const bool reading =
        holding != holdings_.end() && holding->second.state == replication::Holding::State::kUnread;
    if (asked && (reading || !present_.contains(entry.id))) nodes.push_back(entry.id);
  }
  return nodes;
}

void RollCall::turn() {
  if (!calling()) return;
  const std::vector<NodeId> nodes = awaited();
  if (nodes.empty() || timers_.reached_or_wake(until_)) {
    stale_ = timers_.reached(until_ + timing_.roll_call_lasts);
    until_ = kNever;
    ended_ = timers_.now();
  } else if (timer_.fire(timers_)) {
    outbox_.send(nodes, PreVote{nonce_, scope_ == Scope::kEveryone});
  }
}

}  // namespace quorate::cluster
