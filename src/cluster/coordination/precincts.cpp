#include "cluster/coordination/precincts.h"

#include <xxhash.h>

#include <cmath>
#include <map>
#include <numeric>
#include <set>

namespace quorate::cluster {

std::vector<Precinct> precincts(const Map& map, const Suspects& suspects) {
  std::vector<std::uint16_t> seats(map.roll().seats.size());
  std::iota(seats.begin(), seats.end(), 0);
  return precincts(map, suspects, seats);
}

std::vector<Precinct> precincts(const Map& map, const Suspects& suspects,
                                std::span<const std::uint16_t> wanted) {
  constexpr std::size_t kLeastPrecincts = 12;
  const std::vector<Seat>& seats = map.roll().seats;
  const std::size_t largest = std::max<std::size_t>(seats.size() / kLeastPrecincts, 1);
  std::vector<Precinct> all;
  std::map<std::string_view, std::size_t> filling;
  for (const std::uint16_t seat : wanted) {
    const NodeEntry* entry = map.node(seats[seat].node);
    if (!entry) continue;
    auto [place, first] = filling.try_emplace(entry->host, all.size());
    if (!first && all[place->second].seats.size() == largest) place->second = all.size();
    if (place->second == all.size()) all.emplace_back();
    all[place->second].seats.push_back(seat);
    all[place->second].tellers.push_back(entry);
  }
  for (Precinct& precinct : all) {
    std::ranges::stable_sort(precinct.tellers, {}, [&](const NodeEntry* entry) {
      return std::tuple(!entry->alive(), suspects.contains(entry), entry->leaving, entry != &map.self());
    });
  }
  return all;
}

std::vector<Precinct> captaincies(std::vector<Precinct> precincts, const std::string& rack) {
  std::ranges::stable_sort(precincts, {}, [&](const Precinct& precinct) {
    return std::pair(!precinct.tellers.front()->alive(), precinct.tellers.front()->rack != rack);
  });
  std::vector<Precinct> all(static_cast<std::size_t>(std::sqrt(precincts.size())));
  for (std::size_t number = 0; number < precincts.size(); ++number) {
    Precinct& captaincy = all[number % all.size()];
    std::ranges::copy(precincts[number].seats, std::back_inserter(captaincy.seats));
    if (captaincy.tellers.empty()) captaincy.tellers = {precincts[number].tellers.front()};
  }
  return all;
}

std::vector<std::size_t> likely_answers(const Map& map, const Suspects& suspects,
                                        std::span<const Precinct> precincts) {
  const auto domain = [](const NodeEntry* entry) -> std::string_view {
    return entry->zone.empty() ? entry->rack : entry->zone;
  };
  std::set<std::string_view> doubted;
  for (const NodeEntry* suspect : suspects) {
    if (suspect) doubted.insert(domain(suspect));
  }
  std::vector<std::size_t> likely;
  for (const Precinct& precinct : precincts) {
    likely.push_back(std::ranges::count_if(precinct.seats, [&](std::uint16_t seat) {
      const NodeEntry* voter = map.node(map.roll().seats[seat].node);
      return voter->alive() && !doubted.contains(domain(voter));
    }));
  }
  return likely;
}

std::vector<bool> just_enough(const Roll& roll, std::span<const std::size_t> likely, std::size_t first) {
  const std::size_t enough = roll.majority() + roll.seats.size() / 10;
  std::vector<bool> marked(likely.size());
  for (std::size_t i = 0, answers = 0; i < likely.size() && answers < enough; ++i) {
    const std::size_t number = (first + i) % likely.size();
    marked[number] = true;
    answers += likely[number];
  }
  return marked;
}

std::vector<NodeId> one_on_each_host(const Map& map, const Suspects& suspects, unsigned share,
                                     unsigned shares) {
  // A seat is the likeliest to be up to date, and its process to be warm from the round.
  const auto rank = [&](const NodeEntry* entry) {
    return std::tuple(entry != &map.self(), suspects.contains(entry), entry->leaving,
                      !map.roll().seat_of(entry->id), entry->id);
  };
  std::map<std::string_view, const NodeEntry*> best;
  for (const NodeEntry& entry : map.nodes()) {
    if (!entry.alive() || (shares > 1 && XXH3_64bits(entry.host.data(), entry.host.size()) % shares != share))
      continue;
    const NodeEntry*& chosen = best[entry.host];
    if (!chosen || rank(&entry) < rank(chosen)) chosen = &entry;
  }
  std::vector<NodeId> nodes;
  for (const auto& [host, entry] : best) nodes.push_back(entry->id);
  return nodes;
}

}  // namespace quorate::cluster
