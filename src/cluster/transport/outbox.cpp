#include "cluster/transport/outbox.h"

#include <xxhash.h>

#include "base/testing.h"

namespace quorate::cluster {
namespace {

constexpr std::size_t kLargeCluster = 128;
constexpr std::size_t kMarginPercent = 30;

}  // namespace

// When a node is lost its whole rack may be, and then every packet counts. A majority and a margin will do.
// Each node favours other hosts, so that all are spared alike.
std::vector<NodeId> Outbox::spare_some(std::vector<NodeId>& voters) const {
  const std::size_t enough = map_.roll().majority() * (100 + kMarginPercent) / 100;
  std::vector<std::pair<std::uint64_t, NodeId>> ranked;
  if (large_roll() && !timers_.reached(thrift_.until)) {
    for (const NodeId& node : voters) {
      const NodeEntry* entry = map_.node(node);
      if (entry && entry->alive() && entry->rack != thrift_.rack)
        ranked.emplace_back(XXH3_64bits_withSeed(entry->host.data(), entry->host.size(), map_.run.value),
                            node);
    }
  }
  if (ranked.size() < enough) return {};
  QUORATE_PROBE("few_voters_asked");
  std::ranges::sort(ranked);
  std::vector<NodeId> chosen;
  for (const auto& [rank, node] : ranked | std::views::take(enough)) chosen.push_back(node);
  std::erase_if(voters, [&](const NodeId& node) { return std::ranges::count(chosen, node) > 0; });
  return std::exchange(voters, chosen);
}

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
