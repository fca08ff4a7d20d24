#include "keyspace/geo/geohash.h"

#include <algorithm>
#include <cmath>

namespace quorate::keyspace::geo {
namespace {

double parts(unsigned bits) { return static_cast<double>(1u << bits); }

std::uint32_t index_of(double degrees, double limit, unsigned bits) {
  return static_cast<std::uint32_t>((degrees + limit) / (2 * limit) * parts(bits));
}

double edge(std::uint32_t index, double limit, unsigned bits) {
  return -limit + index / parts(bits) * (2 * limit);
}

}  // namespace

Cell Cell::containing(Point point, unsigned bits) {
  return {index_of(point.longitude, kMaxLongitude, bits), index_of(point.latitude, kMaxLatitude, bits), bits};
}

Point Cell::south_west() const { return {edge(column, kMaxLongitude, bits), edge(row, kMaxLatitude, bits)}; }

Cell Cell::moved(int east, int north) const {
  const std::uint32_t mask = (1u << bits) - 1;
  return {east == 0 ? column : (column + east) & mask, north == 0 ? row : (row + north) & mask, bits};
}

Point point_of(double score) {
  // ZADD can put any number here. A negative one wraps, as it does in Redis.
  const double bounded = std::clamp(score, -0x1p63, 0x1p64);
  const std::uint64_t hash = bounded < 0        ? static_cast<std::int64_t>(bounded)
                             : bounded < 0x1p64 ? static_cast<std::uint64_t>(bounded)
                                                : 0;
  const Cell cell = Cell::from_hash(hash);
  const Point low = cell.south_west();
  const Point high = cell.north_east();
  return {std::clamp((low.longitude + high.longitude) / 2, -kMaxLongitude, kMaxLongitude),
          std::clamp((low.latitude + high.latitude) / 2, -kMaxLatitude, kMaxLatitude)};
}

std::string standard_geohash(Point point) {
  constexpr std::string_view kDigits = "0123456789bcdefghjkmnpqrstuvwxyz";
  const std::uint64_t hash =
      Cell{index_of(point.longitude, kMaxLongitude, kGridBits), index_of(point.latitude, 90, kGridBits)}
          .hash();
  std::string text(11, '0');  // 52 bits fill only ten digits.
  for (unsigned i = 0; i < 10; ++i) text[i] = kDigits[hash >> (2 * kGridBits - 5 * (i + 1)) & 31];
  return text;
}

double latitude_distance(double from, double to) {
  return kEarthRadius * std::abs(to * kRadiansPerDegree - from * kRadiansPerDegree);
}

double distance(Point from, Point to) {
  const double across = std::sin((to.longitude * kRadiansPerDegree - from.longitude * kRadiansPerDegree) / 2);
  if (std::abs(across) <= 1e-15) return latitude_distance(from.latitude, to.latitude);
  const double from_latitude = from.latitude * kRadiansPerDegree;
  const double to_latitude = to.latitude * kRadiansPerDegree;
  const double along = std::sin((to_latitude - from_latitude) / 2);
  const double haversine = along * along + std::cos(from_latitude) * std::cos(to_latitude) * across * across;
  return 2 * kEarthRadius * std::asin(std::sqrt(std::min(haversine, 1.0)));
}

}  // namespace quorate::keyspace::geo
