// Where copies go: on distinct zones, racks and hosts, with primaries spread evenly.
#pragma once

#include <set>
#include <span>
#include <string_view>
#include <vector>

#include "cluster/state/node_entry.h"

namespace quorate::cluster {

using Group = std::vector<const NodeEntry*>;

// Judges how well the copies of a shard are kept apart.
class Spread {
 public:
  // A zone may hold its even share of a shard's copies, rounded up.
  Spread(const auto& nodes, unsigned copies) {
    std::set<std::string_view> zones;
    for (const NodeEntry& node : nodes) zones.insert(node.zone);
    if (zones.size() > 1) most_in_a_zone_ = (copies + zones.size() - 1) / zones.size();
  }

  // How badly the node would share a fate with the group's other nodes. Zero is not at all.
  unsigned clash(const NodeEntry& node, std::span<const NodeEntry* const> group) const;
  unsigned clash_within(std::span<const NodeEntry* const> group) const;
  // What copies with a clash share.
  std::string_view domains() const {
    return most_in_a_zone_ == kMaxNodes ? "a rack or a host" : "a zone, a rack or a host";
  }

 private:
  std::size_t most_in_a_zone_ = kMaxNodes;
};

// Deals nodes into `shards` groups of `copies`, each with its primary first. There must be nodes enough.
std::vector<Group> place_shards(std::span<const NodeEntry> nodes, std::size_t shards, unsigned copies);

// The share of the slots that falls to one of `shards` equal shards.
SlotSet equal_share(std::size_t shard, std::size_t shards);

}  // namespace quorate::cluster
