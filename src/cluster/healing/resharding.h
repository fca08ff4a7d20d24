// Plans a change in the number of shards, or in their slots, and the steps that lead to it.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "cluster/healing/census.h"
#include "cluster/healing/copies.h"

namespace quorate::cluster {

struct Transfer {
  ShardId from;
  ShardId to;
  SlotSet slots;
};

// Equal shares of the slots' weight for `shards` shards, moving as little as it can. The highest-numbered
// shards retire, and new ones get numbers that no record has had. `weights` has one positive number for each
// slot.
std::vector<Goal::Share> share_out(const Map& map, std::size_t shards, std::span<const double> weights);

// The slots that are not yet where `shares` wants them.
std::vector<Transfer> transfers_to(const Map& map, const std::vector<Goal::Share>& shares);

bool goal_reached(const Map& map);

// How many copies the target must have in sync for the next range, so that no slot loses one by moving.
std::size_t copies_needed(const Map& map, const Census& census, const Transfer& transfer);
// Whether the target has fewer nodes than that.
bool awaits_spare(const Map& map, const Census& census, const Transfer& transfer);

// Adds the next steps towards the map's goal. Returns false if it has been reached.
bool plan_resharding(const Map& map, const Census& census, CopyPlanner& copies,
                     std::vector<Directive>& directives);

}  // namespace quorate::cluster
