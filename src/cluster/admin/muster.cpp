#include "cluster/admin/muster.h"

#include "cluster/paxos/witness_call.h"

namespace quorate::cluster {

void Muster::call(std::vector<NodeId> nodes) {
  std::ranges::sort(nodes);
  nodes.erase(std::unique(nodes.begin(), nodes.end()), nodes.end());
  if (!std::ranges::includes(called_, nodes))
    timer_.start(timers_.now(), timing_.first_repeat(nodes.size()), timing_.longest_repeat(nodes.size()));
  called_ = std::move(nodes);
}

void Muster::on(const Sender& from, const PreVoteReply& answer) {
  if (answer.nonce != nonce_) return;
  for (const Record& record : answer.chosen) learner_.learn(record);
  answers_.insert_or_assign(from.node, from);
}

bool Muster::vouched_for(const NodeId& node) const {
  if (node == map_.id) return true;
  const auto answer = answers_.find(node);
  const NodeEntry* entry = answer == answers_.end() ? nullptr : map_.node(node);
  return entry && entry->alive() && entry->run == answer->second.run &&
         entry->version >= answer->second.version;
}

std::vector<NodeId> Muster::awaited() const {
  std::vector<NodeId> nodes = called_;
  std::erase_if(nodes, [this](const NodeId& node) { return vouched_for(node); });
  return nodes;
}

// A plain question is answered at its datagram's source. A relayed one is answered at the address in the
// asker's entry, even if the addressee itself was the relay.
void Muster::turn() {
  const std::vector<NodeId> nodes = awaited();
  if (nodes.empty() || !timer_.fire(timers_)) return;
  const PreVote question{.nonce = nonce_, .known = epochs_above_floors(map_)};
  for (const NodeId& node : nodes) outbox_.send_by_way_of(node, node, question);
}

}  // namespace quorate::cluster
