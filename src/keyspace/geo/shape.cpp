#include "keyspace/geo/shape.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace quorate::keyspace::geo {
namespace {

struct Bounds {
  Point low;
  Point high;
};

Bounds bounds_of(const std::vector<Point>& corners) {
  const auto [west, east] = std::ranges::minmax(corners, {}, &Point::longitude);
  const auto [south, north] = std::ranges::minmax(corners, {}, &Point::latitude);
  return {{west.longitude, south.latitude}, {east.longitude, north.latitude}};
}

Bounds bounds_of(const Shape& shape) {
  if (shape.kind == Shape::Kind::kPolygon) return bounds_of(shape.corners);
  const bool circle = shape.kind == Shape::Kind::kCircle;
  const double half_height = shape.metres_per_unit * (circle ? shape.radius : shape.height / 2);
  const double half_width = shape.metres_per_unit * (circle ? shape.radius : shape.width / 2);
  const auto [longitude, latitude] = shape.centre;
  const double north = half_height / kEarthRadius / kRadiansPerDegree;
  const double poleward = latitude < 0 ? latitude - north : latitude + north;
  const double east = half_width / kEarthRadius / std::cos(poleward * kRadiansPerDegree) / kRadiansPerDegree;
  return {{longitude - east, latitude - north}, {longitude + east, latitude + north}};
}

// How finely to cut the axes so that a cell is about as large as the reach.
unsigned bits_for(double reach, double latitude) {
  constexpr double kHalfEquator = 20037726.37;
  if (reach == 0) return kGridBits;
  int bits = -1 - (std::abs(latitude) > 66) - (std::abs(latitude) > 80);
  for (; reach < kHalfEquator; reach *= 2) ++bits;
  return std::clamp<int>(bits, 1, kGridBits);
}

// Counts the edges that cross the parallel to the east of the point.
bool encloses(const std::vector<Point>& corners, Point point) {
  bool inside = false;
  Point to = corners.back();
  for (const Point from : corners) {
    if ((from.latitude > point.latitude) != (to.latitude > point.latitude)) {
      const double east = (to.longitude - from.longitude) * (point.latitude - from.latitude);
      inside ^= point.longitude < east / (to.latitude - from.latitude) + from.longitude;
    }
    to = from;
  }
  return inside;
}

}  // namespace

Shape Shape::polygon(std::vector<Point> corners) {
  double x = 0;
  double y = 0;
  double z = 0;
  for (const Point corner : corners) {
    const double longitude = corner.longitude * kRadiansPerDegree;
    const double latitude = corner.latitude * kRadiansPerDegree;
    x += std::cos(latitude) * std::cos(longitude);
    y += std::cos(latitude) * std::sin(longitude);
    z += std::sin(latitude);
  }
  const double latitude = std::atan2(z, std::sqrt(x * x + y * y)) / kRadiansPerDegree;
  return {.kind = Kind::kPolygon,
          .centre = {std::atan2(y, x) / kRadiansPerDegree, std::clamp(latitude, -kMaxLatitude, kMaxLatitude)},
          .corners = std::move(corners)};
}

std::optional<double> Shape::measure(Point point) const {
  switch (kind) {
    case Kind::kCircle: {
      const double metres = distance(centre, point);
      return metres > radius * metres_per_unit ? std::nullopt : std::optional(metres);
    }
    case Kind::kBox:
      if (latitude_distance(point.latitude, centre.latitude) > height * metres_per_unit / 2 ||
          distance(point, {centre.longitude, point.latitude}) > width * metres_per_unit / 2) {
        return std::nullopt;
      }
      break;
    case Kind::kPolygon:
      if (!encloses(corners, point)) return std::nullopt;
  }
  return distance(centre, point);
}

double Shape::reach() const {
  if (kind == Kind::kCircle) return radius * metres_per_unit;
  if (kind == Kind::kBox) {
    return std::sqrt((width / 2) * (width / 2) + (height / 2) * (height / 2)) * metres_per_unit;
  }
  const auto [low, high] = bounds_of(corners);
  return std::max({distance(centre, low), distance(centre, high),
                   distance(centre, {low.longitude, high.latitude}),
                   distance(centre, {high.longitude, low.latitude})});
}

absl::InlinedVector<Cell, 9> Shape::cover() const {
  const auto [low, high] = bounds_of(*this);
  Cell middle = Cell::containing(centre, bits_for(reach(), centre.latitude));
  const Point least = middle.moved(-1, -1).south_west();
  const Point most = middle.moved(1, 1).north_east();
  const bool too_small = least.longitude > low.longitude || least.latitude > low.latitude ||
                         most.longitude < high.longitude || most.latitude < high.latitude;
  if (too_small && middle.bits > 1) middle = Cell::containing(centre, middle.bits - 1);

  const Point south_west = middle.south_west();
  const Point north_east = middle.north_east();
  constexpr std::pair<int, int> kSteps[] = {{0, 0}, {0, 1},  {0, -1}, {1, 0},  {-1, 0},
                                            {1, 1}, {-1, 1}, {1, -1}, {-1, -1}};
  absl::InlinedVector<Cell, 9> cells;
  for (const auto& [east, north] : kSteps) {
    const bool beyond = (north < 0 && south_west.latitude < low.latitude) ||
                        (north > 0 && north_east.latitude > high.latitude) ||
                        (east < 0 && south_west.longitude < low.longitude) ||
                        (east > 0 && north_east.longitude > high.longitude);
    if (beyond && middle.bits > 1) continue;
    const Cell cell = middle.moved(east, north);
    if (std::ranges::find(cells, cell) == cells.end()) cells.push_back(cell);
  }
  return cells;
}

}  // namespace quorate::keyspace::geo
