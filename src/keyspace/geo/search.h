// Finds the members of a sorted set that lie in a shape.
#pragma once

#include <cstddef>
#include <string_view>
#include <vector>

#include "base/allowance.h"
#include "keyspace/geo/shape.h"
#include "keyspace/sorted_set/sorted_set.h"

namespace quorate::keyspace::geo {

struct Match {
  std::string_view name;  // Valid until the set changes.
  double score;
  double metres;  // Set if the query wants distances.
};

struct Query {
  enum class Order { kAsFound, kNearestFirst, kFarthestFirst };

  Shape shape;
  Order order = Order::kAsFound;
  std::size_t count = 0;  // Zero for no limit.
  bool any = false;       // Stop at the first `count` found, and order only those.
  bool wants_distances = true;
  Allowance allowance{};  // For the matches. A search that finds more throws.
};

// Replaces the contents of `matches`.
void search(const SortedSet& set, const Query& query, std::vector<Match>& matches);

// The two ways in which search() works, named for its tests.
// Measures every member in the cells that cover the shape.
void search_cover(const SortedSet& set, const Query& query, std::vector<Match>& matches);
// Works outward from the centre. Returns false for a query that it cannot answer exactly.
bool search_nearest(const SortedSet& set, const Query& query, std::vector<Match>& matches);

// Puts the first `count` in order and drops the rest. Equal distances go by score, then name.
void keep_in_order(std::vector<Match>& matches, Query::Order order, std::size_t count);

}  // namespace quorate::keyspace::geo
