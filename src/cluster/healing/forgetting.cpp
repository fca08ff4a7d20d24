#include "cluster/healing/forgetting.h"

#include <fmt/format.h>

#include "cluster/gossip/gossip.h"

namespace quorate::cluster {

void forget(Context& context, const NodeEntry& node, std::string_view why) {
  const NodeEntry tombstone = context.map.tombstone_for(node);
  context.log({.kind = "heal", .text = fmt::format("forgot {}{}", node.name(), why), .node = node.id});
  context.learn(tombstone);
  context.broadcast(News{.nodes = {tombstone}});
}

void AddressReclaimer::turn() {
  if (!revision_.due(context_) && !context_.due(look_at_)) return;
  look_at_ = kNever;
  const Map& map = context_.map;
  for (const NodeEntry& former : map.entries()) {
    if (former.alive() || former.address != context_.self().address || former.id == context_.id) continue;
    if (const Record* record = map.recorded(former.id)) {
      for (const Member& member : record->in_sync) {
        if (member.node != former.id) context_.send(member.node, make_probe(context_, true, false));
      }
      context_.wake_by(look_at_ = context_.now + context_.options.node_timeout);
    } else if (!former.forgotten()) {
      return forget(context_, former, fmt::format(": {} has its address", context_.id.brief()));
    }
  }
}

}  // namespace quorate::cluster
