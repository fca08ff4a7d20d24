// Who should be on the roll.
#pragma once

#include <vector>

#include "cluster/state/map.h"

namespace quorate::cluster {

// Every shard's primary; a stand-in for each that cannot sit; at least three where there are nodes for them;
// and as many more as it takes for a majority to outlive any one host or rack, or a zone and one more voter.
// Sorted, and stable: the roll's own seats win ties.
std::vector<Seat> wanted_seats(const Map& map);

// One host, rack or zone holds too many of the roll's seats for a majority to outlive it, and would not hold
// so many of these.
bool spreads_further(const Map& map, const std::vector<Seat>& seats);

// A tenth of the seats, or the most on one host, and at least one (S13).
unsigned cold_margin(const Map& map, const std::vector<Seat>& seats);

// The seated runs that the map takes for able to vote.
std::size_t able_voters(const Map& map);
bool is_able_voter(const Map& map, const NodeEntry& entry);

// A roll whose starting table is the map's records.
Roll founding_roll(const Map& map, std::uint64_t number, unsigned replicas);

}  // namespace quorate::cluster
