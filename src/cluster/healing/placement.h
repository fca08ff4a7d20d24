// Where copies go: on distinct racks and hosts, with primaries spread evenly.
#pragma once

#include <span>
#include <vector>

#include "cluster/state/node_entry.h"

namespace quorate::cluster {

using Group = std::vector<const NodeEntry*>;

// How badly the node would share a fate with the group's other nodes. Zero is not at all.
unsigned clash(const NodeEntry& node, std::span<const NodeEntry* const> group);
unsigned clash_within(std::span<const NodeEntry* const> group);

// Deals nodes into `shards` groups of `copies`, each with its primary first. There must be nodes enough.
std::vector<Group> place_shards(std::span<const NodeEntry> nodes, std::size_t shards, unsigned copies);

// The share of the slots that falls to one of `shards` equal shards.
SlotSet equal_share(std::size_t shard, std::size_t shards);

}  // namespace quorate::cluster
