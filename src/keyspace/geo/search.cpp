#include "keyspace/geo/search.h"

#include <algorithm>
#include <tuple>

namespace quorate::keyspace::geo {

void search(const SortedSet& set, const Query& query, std::vector<Match>& matches) {
  if (!search_nearest(set, query, matches)) search_cover(set, query, matches);
}

void search_cover(const SortedSet& set, const Query& query, std::vector<Match>& matches) {
  matches.clear();
  Allowance allowance = query.allowance;
  const std::size_t enough = query.any ? query.count : SIZE_MAX;
  for (const Cell cell : query.shape.cover()) {
    const unsigned finer_bits = 2 * (kGridBits - cell.bits);
    const auto end = static_cast<double>((cell.hash() + 1) << finer_bits);
    for (auto member = set.first_from(static_cast<double>(cell.hash() << finer_bits));
         member && member.score() < end && matches.size() < enough; member.next()) {
      if (const auto metres = query.shape.measure(point_of(member.score()))) {
        allowance.take_element_of(matches);
        matches.push_back({member.name(), member.score(), *metres});
      }
    }
  }
  if (query.order != Query::Order::kAsFound) {
    keep_in_order(matches, query.order, query.count == 0 ? SIZE_MAX : query.count);
  }
}

void keep_in_order(std::vector<Match>& matches, Query::Order order, std::size_t count) {
  const auto before = [order](const Match& left, const Match& right) {
    if (left.metres != right.metres)
      return (left.metres < right.metres) == (order == Query::Order::kNearestFirst);
    return std::tie(left.score, left.name) < std::tie(right.score, right.name);
  };
  if (count < matches.size()) {
    std::nth_element(matches.begin(), matches.begin() + count, matches.end(), before);
    matches.resize(count);
  }
  std::sort(matches.begin(), matches.end(), before);
}

}  // namespace quorate::keyspace::geo
