#include "cluster/transport/coordinator_choice.h"

#include <ranges>

namespace quorate::cluster {

bool CoordinatorChoice::usable(const NodeEntry& entry) const {
  return entry.alive() && !entry.leaving && !holds(silent_, entry.id);
}

int CoordinatorChoice::nearness_to_a_loss(const NodeEntry& entry) const {
  if (holds(racks_, entry.rack)) return holds(hosts_, entry.host) ? 3 : 2;
  return holds(zones_, entry.zone) ? 1 : 0;
}

const NodeEntry* CoordinatorChoice::choose() const {
  const NodeEntry* best = nullptr;
  for (const Seat& seat : map_.roll().seats | std::views::reverse) {
    const NodeEntry* entry = map_.node(seat.node);
    if (!entry || !usable(*entry)) continue;
    if (is_sound(*entry)) return entry;
    if (!best || nearness_to_a_loss(*entry) < nearness_to_a_loss(*best)) best = entry;
  }
  return best;
}

void CoordinatorChoice::keep_away_from(const NodeEntry& lost) {
  const auto over = [this](const auto& shunned) { return timers_.reached(shunned.second); };
  std::erase_if(zones_, over);
  std::erase_if(racks_, over);
  std::erase_if(hosts_, over);
  std::erase_if(silent_, over);
  racks_[lost.rack] = hosts_[lost.host] = silent_[lost.id] = timers_.now() + timing_.watch_lasts;
  if (!lost.zone.empty()) zones_[lost.zone] = racks_[lost.rack];
}

void CoordinatorChoice::refused(const Address& address) {
  if (const NodeEntry* chosen = choose(); chosen && chosen->address == address) pass_over(chosen->id);
}

}  // namespace quorate::cluster
