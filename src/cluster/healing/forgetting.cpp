#include "cluster/healing/forgetting.h"

#include <fmt/format.h>

#include "cluster/gossip/gossip.h"

namespace quorate::cluster {

void Forgetter::forget(const NodeEntry& node, std::string_view why) {
  const NodeEntry tombstone = map_.tombstone_for(node);
  log_.add({.kind = EventKind::kHeal, .text = fmt::format("forgot {}{}", node.name(), why), .node = node.id});
  learner_.learn(tombstone);
  outbox_.broadcast(News{.nodes = {tombstone}});
}

void AddressReclaimer::turn() {
  if (!revision_.advance(map_, timers_, timing_.survey_pace(map_.nodes().size())) &&
      !timers_.reached_or_wake(look_at_))
    return;
  look_at_ = kNever;
  for (const NodeEntry& former : map_.entries()) {
    if (former.alive() || former.address.text() != map_.self().address.text() || former.id == map_.id)
      continue;
    if (const Record* record = map_.recorded(former.id)) {
      for (const Member& member : record->in_sync) {
        if (member.node != former.id) outbox_.send(member.node, make_probe(map_, true, false));
      }
      timers_.wake_by(look_at_ = timers_.now() + timing_.reclaim_every);
    } else if (!former.forgotten()) {
      return forgetter_.forget(former, fmt::format(": {} has its address", map_.id.brief()));
    }
  }
}

}  // namespace quorate::cluster
