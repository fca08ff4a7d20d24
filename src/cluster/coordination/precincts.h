// Which node a coordinator addresses on each host.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <vector>

#include "cluster/state/map.h"

namespace quorate::cluster {

using Suspects =
    absl::flat_hash_set<const NodeEntry*>;  // They are tellers only where there is no other node.

// With more, a further hop by way of captains costs less than the coordinator's own sending would.
inline constexpr std::size_t kMostHostsAddressed = 96;

// Seats of one host that share a teller.
struct Precinct {
  std::vector<std::uint16_t> seats;
  std::vector<const NodeEntry*> tellers;  // The first is asked first.
};

// A precinct has a twelfth of the seats at most, so that no one teller's loss costs many votes. In a small
// cluster each voter is therefore its own teller.
std::vector<Precinct> precincts(const Map& map, const Suspects& suspects);
std::vector<Precinct> precincts(const Map& map, const Suspects& suspects,
                                std::span<const std::uint16_t> wanted);

// Gathers them into about the square root of their number. Each has one teller, its captain. That is in the
// coordinator's rack if it can be, since any other may just have been lost.
std::vector<Precinct> captaincies(std::vector<Precinct> precincts, const std::string& rack);

// How many of each precinct's seats will probably answer: the live ones outside the suspects' racks and
// zones.
std::vector<std::size_t> likely_answers(const Map& map, const Suspects& suspects,
                                        std::span<const Precinct> precincts);
// Marks precincts, from that one on, until their likely answers are a majority and a tenth of the roll more.
std::vector<bool> just_enough(const Roll& roll, std::span<const std::size_t> likely, std::size_t first);

// One node of each host that has a live one. With `shares`, only of that share of the hosts.
std::vector<NodeId> one_on_each_host(const Map& map, const Suspects& suspects, unsigned share = 0,
                                     unsigned shares = 1);

}  // namespace quorate::cluster
