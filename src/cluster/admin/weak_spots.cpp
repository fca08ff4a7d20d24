#include "cluster/admin/weak_spots.h"

#include <map>

#include "cluster/state/seating.h"
#include "cluster/state/tails.h"

namespace quorate::cluster {
namespace {

void add_weak_spots(const Map& map, std::string_view kind, Label label, std::vector<WeakSpot>& found) {
  std::map<std::string_view, WeakSpot> with_copies;
  for (const Record& record : map.active_records()) {
    std::map<std::string_view, std::size_t> copies;
    std::vector<Member> awaited = record.in_sync;
    if (record.logger) awaited.push_back(*record.logger);
    std::size_t live = 0;
    for (const Member& member : awaited) {
      const NodeEntry* node = map.node(member.node);
      if (!node || (member == record.logger ? !has_live_logger(map, record) : map.gone(member))) continue;
      ++copies[node->*label];
      ++live;
    }
    for (const auto& [name, count] : copies)
      with_copies[name].shards += live >= map.min_copies() && live - count < map.min_copies() ? 1 : 0;
  }
  for (const NodeEntry& node : map.nodes()) {
    const auto spot = with_copies.find(node.*label);
    if (spot != with_copies.end() && is_able_voter(map, node)) ++spot->second.seats;
  }
  const std::size_t voters = able_voters(map);
  for (const auto& [name, spot] : with_copies) {
    const bool holds_majority = map.copies() > 1 && voters - spot.seats < map.roll().majority();
    if (!name.empty() && (spot.shards > 0 || holds_majority))
      found.push_back({kind, name, spot.shards, spot.seats, holds_majority});
  }
}

}  // namespace

std::vector<WeakSpot> weak_spots(const Map& map) {
  std::vector<WeakSpot> found;
  add_weak_spots(map, "zone", &NodeEntry::zone, found);
  add_weak_spots(map, "rack", &NodeEntry::rack, found);
  add_weak_spots(map, "host", &NodeEntry::host, found);
  return found;
}

}  // namespace quorate::cluster
