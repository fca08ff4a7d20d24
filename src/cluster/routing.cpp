#include "cluster/routing.h"

namespace quorate::cluster {

std::vector<const Routing::Shard*> Routing::updated_shards() const {
  std::vector<const Shard*> found(updated ? updated->size() : shards.size());
  for (std::size_t i = 0; i < found.size(); ++i) found[i] = &shards[updated ? (*updated)[i] : i];
  return found;
}

void Routing::apply(RoutingUpdate update) {
  static_cast<RoutingHead&>(*this) = std::move(update.head);
  nodes.resize(update.node_count);
  shards.resize(update.shard_count);
  for (auto& [index, node] : update.nodes) nodes[index] = std::move(node);
  updated.emplace();
  for (auto& [place, changed] : update.shards) shards[updated->emplace_back(place)] = std::move(changed);
  if (updated->size() == shards.size()) updated.reset();
  if (!update.owners.empty()) owners = std::move(update.owners);
}

}  // namespace quorate::cluster
