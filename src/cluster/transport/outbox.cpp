#include "cluster/transport/outbox.h"

#include "base/testing.h"

namespace quorate::cluster {
namespace {

constexpr std::size_t kLargeCluster = 128;

}  // namespace

void Outbox::ask(std::span<const NodeId> to, const Message& message, const Backoff& timer) {
  if (!timer.repeated()) return relay_.send(to, message);
  relay_.doubt(to);
  send(to, message);
}

void Outbox::reply(const Sender& to, const Message& message, const Header& as) {
  if (!to.relay || !relay_.send_back(to, message, as)) direct_.reply(to, message, as);
}

void Outbox::broadcast(const Message& message, Reach reach) {
  const bool everyone = reach == Reach::kEveryone || map_.nodes().size() < kLargeCluster;
  const std::vector<NodeId> first = map_.shard_peers();
  send(first, message);
  std::vector<NodeId> nodes;
  for (const NodeEntry& entry : map_.nodes()) {
    const bool wanted = everyone || entry.shard == map_.home || map_.roll().seat_of(entry.id);
    if (wanted && entry.alive() && entry.id != map_.id && std::ranges::find(first, entry.id) == first.end())
      nodes.push_back(entry.id);
  }
  relay_.send(nodes, message);
}

}  // namespace quorate::cluster
