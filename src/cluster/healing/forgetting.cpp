#include "cluster/healing/forgetting.h"

#include <fmt/format.h>

namespace quorate::cluster {

void forget(Context& context, const NodeEntry& node, std::string_view why) {
  const NodeEntry tombstone = context.map.tombstone_for(node);
  context.log({.kind = "heal", .text = fmt::format("forgot {}{}", node.name(), why), .node = node.id});
  context.learn(tombstone);
  context.broadcast(News{.nodes = {tombstone}});
}

void Occupant::turn() {
  if (!revision_.due(context_)) return;
  const Map& map = context_.map;
  const auto nodes = map.nodes();
  const auto former = std::ranges::find_if(nodes, [&](const NodeEntry& node) {
    return !node.alive() && node.address == context_.self().address && node.id != context_.id &&
           !map.recorded(node.id);
  });
  if (former != nodes.end())
    forget(context_, *former, fmt::format(": {} has its address", context_.id.brief()));
}

}  // namespace quorate::cluster
