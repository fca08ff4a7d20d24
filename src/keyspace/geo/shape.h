// The area of a geo search.
#pragma once

#include <optional>
#include <vector>

#include <absl/container/inlined_vector.h>

#include "keyspace/geo/geohash.h"

namespace quorate::keyspace::geo {

// Lengths are given in a unit of `metres_per_unit`.
struct Shape {
  enum class Kind { kCircle, kBox, kPolygon };

  Kind kind = Kind::kCircle;
  Point centre;
  double metres_per_unit = 1;
  double radius = 0;
  double width = 0;
  double height = 0;
  std::vector<Point> corners;

  static Shape polygon(std::vector<Point> corners);

  // The point's distance from the centre in metres, if it is inside.
  std::optional<double> measure(Point point) const;
  // Metres from the centre to the farthest corner.
  double reach() const;
  // The cells to look in, in the order in which Redis looks, since that shows in unsorted answers.
  absl::InlinedVector<Cell, 9> cover() const;
};

}  // namespace quorate::keyspace::geo
