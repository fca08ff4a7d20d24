#include "cluster/healing/placement.h"

#include <map>
#include <string_view>

#include "base/random.h"

namespace quorate::cluster {
namespace {

using Counts = std::map<std::string_view, int>;

// Each shard draws on the zones, racks and hosts that have most nodes left, which keeps distinct ones for the
// last shards.
std::vector<Group> deal(std::span<const NodeEntry> nodes, std::size_t shards, unsigned copies) {
  struct Host {
    Group free;
    int* zone_left;
    int* rack_left;
  };
  const Spread spread(nodes, copies);
  Counts zone_left, rack_left;
  std::map<std::pair<std::string_view, std::string_view>, Host> hosts;
  for (auto node = nodes.rbegin(); node != nodes.rend(); ++node) {
    Host& host = hosts[{node->rack, node->host}];
    host.free.push_back(&*node);
    ++*(host.zone_left = &zone_left[node->zone]);
    ++*(host.rack_left = &rack_left[node->rack]);
  }
  Random mixer(shards);  // Breaks ties, so that a lost rack's load falls on all the others.
  std::vector<Group> groups(shards);
  for (Group& group : groups) {
    while (group.size() < copies) {
      Host* best = nullptr;
      std::tuple<int, int, int, std::size_t, std::uint64_t> best_score;
      for (auto& [name, host] : hosts) {
        if (host.free.empty()) continue;
        const std::tuple score(-static_cast<int>(spread.clash(*host.free.back(), group)), *host.zone_left,
                               *host.rack_left, host.free.size(), mixer());
        if (best && score <= best_score) continue;
        best = &host;
        best_score = score;
      }
      group.push_back(best->free.back());
      best->free.pop_back();
      --*best->zone_left;
      --*best->rack_left;
    }
  }
  return groups;
}

// Moves a primary to a less loaded zone, rack or host, until none can be.
void spread_primaries(std::vector<Group>& groups) {
  Counts in_zone, in_rack, on_host;
  const auto count = [&](const NodeEntry* node, int change) {
    in_zone[node->zone] += change;
    in_rack[node->rack] += change;
    on_host[node->host] += change;
  };
  const auto load = [&](const NodeEntry* node) {
    return std::tuple(in_zone[node->zone], in_rack[node->rack], on_host[node->host]);
  };
  for (const Group& group : groups) count(group.front(), 1);
  for (bool moved = true; moved;) {
    moved = false;
    for (Group& group : groups) {
      count(group.front(), -1);
      const auto best = std::ranges::min_element(group, {}, load);
      moved |= best != group.begin();
      std::iter_swap(group.begin(), best);
      count(group.front(), 1);
    }
  }
}

}  // namespace

// A zone counts for more than a rack and a host together.
unsigned Spread::clash(const NodeEntry& node, std::span<const NodeEntry* const> group) const {
  unsigned total = 0;
  std::size_t in_zone = 1;
  for (const NodeEntry* other : group) {
    if (other == &node) continue;
    total += (other->rack == node.rack ? 2 : 0) + (other->host == node.host ? 3 : 0);
    total += other->zone == node.zone && ++in_zone > most_in_a_zone_ ? 6 : 0;
  }
  return total;
}

unsigned Spread::clash_within(std::span<const NodeEntry* const> group) const {
  unsigned total = 0;
  for (const NodeEntry* node : group) total += clash(*node, group);
  return total / 2;
}

std::vector<Group> place_shards(std::span<const NodeEntry> nodes, std::size_t shards, unsigned copies) {
  std::vector<Group> groups = deal(nodes, shards, copies);
  for (std::size_t shard = 0; shard < shards; ++shard) {
    std::ranges::rotate(groups[shard], groups[shard].begin() + shard % copies);
  }
  spread_primaries(groups);
  return groups;
}

SlotSet equal_share(std::size_t shard, std::size_t shards) {
  return {static_cast<Slot>(kSlotCount * shard / shards),
          static_cast<Slot>(kSlotCount * (shard + 1) / shards - 1)};
}

}  // namespace quorate::cluster
