// Sets of a drill's nodes, which are numbered from zero. A node's host has the same number.
#pragma once

#include <set>

namespace quorate::drill {

using Nodes = std::set<std::size_t>;

inline Nodes first_nodes(std::size_t count) {
  Nodes nodes;
  while (nodes.size() < count) nodes.insert(nodes.end(), nodes.size());
  return nodes;
}

inline Nodes operator|(Nodes left, const Nodes& right) {
  left.insert(right.begin(), right.end());
  return left;
}

inline Nodes operator-(Nodes left, const Nodes& right) {
  for (const std::size_t node : right) left.erase(node);
  return left;
}

inline Nodes operator&(const Nodes& left, const Nodes& right) { return left - (left - right); }

}  // namespace quorate::drill
