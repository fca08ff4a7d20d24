#include "cluster/healing/forgetting.h"

#include <fmt/format.h>

#include "cluster/gossip/gossip.h"
#include "cluster/state/dead_shards.h"

namespace quorate::cluster {

void Forgetter::forget(const NodeEntry& node, std::string_view why) {
  const NodeEntry tombstone = map_.tombstone_for(node);
  log_.add({.kind = EventKind::kHeal, .text = fmt::format("forgot {}{}", node.name(), why), .node = node.id});
  learner_.learn(tombstone);
  outbox_.broadcast(News{.nodes = {tombstone}});
}

void AddressReclaimer::turn() {
  const Address& own = map_.self().address;
  const auto had_address = [&](const NodeEntry* entry) {
    return entry && !entry->alive() && entry->address.port == own.port && entry->address.host == own.host &&
           entry->id != map_.id;
  };
  const auto steps = map_.steps_since(std::exchange(revision_, map_.revision()));
  const bool waiting = look_at_ != kNever;
  if (!steps || (waiting && !steps->empty()) || std::ranges::any_of(*steps, had_address, &Map::Step::entry))
    look_at_ = std::min(look_at_, timers_.now() + (waiting ? timing_.survey_pace(map_.nodes().size()) : 0us));
  if (!timers_.reached_or_wake(look_at_)) return;
  look_at_ = kNever;
  for (const NodeEntry& former : map_.entries()) {
    if (!had_address(&former)) continue;
    if (const Record* record =
            former.forgotten() ? map_.recorded(former.id) : record_that_needs(map_, former)) {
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
