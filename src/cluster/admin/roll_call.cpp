#include "cluster/admin/roll_call.h"

namespace quorate::cluster {

void RollCall::begin() {
  if (calling()) return;
  nonce_ = context_.random.nonzero();
  roll_ = context_.map.roll().number;
  tally_ = Tally(context_.map.roll());
  present_.clear();
  accepted_.clear();
  until_ = context_.now + context_.options.node_timeout;
  timer_.start(context_.now, context_.options.probe_every(), context_.options.probe_window() / 2);
  turn();
}

void RollCall::on(const Sender& from, const PreVoteReply& present) {
  if (!calling() || present.nonce != nonce_ || overtaken()) return;
  present_.insert(from.node);
  if (const auto seat = context_.map.roll().seat_of(from.node)) tally_.count(*seat, present.voice);
  for (const Record& record : present.accepted) keep_latest(accepted_, record);
}

std::size_t RollCall::seats_present() const {
  return std::ranges::count_if(context_.map.roll().seats,
                               [this](const Seat& seat) { return present_.contains(seat.node); });
}

std::vector<NodeId> RollCall::awaited() const {
  const Roll& roll = context_.map.roll();
  std::vector<NodeId> nodes;
  if (overtaken() || (scope_ == Scope::kMajority && tally_.majority())) return nodes;
  for (const NodeEntry& entry : context_.map.nodes()) {
    const bool asked = scope_ == Scope::kEveryone || roll.seat_of(entry.id);
    if (asked && !present_.contains(entry.id)) nodes.push_back(entry.id);
  }
  return nodes;
}

void RollCall::turn() {
  if (!calling()) return;
  const std::vector<NodeId> nodes = awaited();
  if (nodes.empty() || context_.due(until_)) {
    until_ = kNever;
    ended_ = context_.now;
  } else if (timer_.fire(context_)) {
    context_.send(nodes, PreVote{nonce_, scope_ == Scope::kEveryone});
  }
}

}  // namespace quorate::cluster
