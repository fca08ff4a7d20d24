#include "cluster/routing.h"

namespace quorate::cluster {

void Routing::apply(RoutingUpdate update) {
  static_cast<RoutingHead&>(*this) = std::move(update.head);
  nodes.resize(update.node_count);
  shards.resize(update.shard_count);
  for (auto& [index, node] : update.nodes) nodes[index] = std::move(node);
  for (auto& [place, changed] : update.shards) shards[place] = std::move(changed);
  if (!update.owners.empty()) owners = std::move(update.owners);
}

}  // namespace quorate::cluster
