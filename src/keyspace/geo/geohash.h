// Positions on the earth as sorted-set scores, and distances between them. Clients compare these numbers
// with Redis's digit for digit, so the order of the floating-point operations matters.
#pragma once

#include <cstdint>
#include <numbers>
#include <string>

namespace quorate::keyspace::geo {

inline constexpr double kMaxLongitude = 180;
inline constexpr double kMaxLatitude = 85.05112878;
inline constexpr double kEarthRadius = 6372797.560856;  // Metres.
inline constexpr double kRadiansPerDegree = std::numbers::pi / 180;
inline constexpr unsigned kGridBits = 26;  // For each axis.

struct Point {
  double longitude = 0;
  double latitude = 0;

  bool valid() const {
    return longitude >= -kMaxLongitude && longitude <= kMaxLongitude && latitude >= -kMaxLatitude &&
           latitude <= kMaxLatitude;
  }
};

// A square of the grid that cuts each axis into 2^bits parts. Its hash interleaves the two indexes, the
// column's bits above the row's, so the finer cells inside it have consecutive hashes.
struct Cell {
  std::uint32_t column = 0;
  std::uint32_t row = 0;
  unsigned bits = kGridBits;

  static Cell containing(Point point, unsigned bits = kGridBits);
  static Cell from_hash(std::uint64_t hash) { return {gather(hash >> 1), gather(hash)}; }
  std::uint64_t hash() const { return spread(column) << 1 | spread(row); }
  Point south_west() const;
  Point north_east() const { return Cell{column + 1, row + 1, bits}.south_west(); }
  Cell moved(int east, int north) const;  // Wraps round on both axes.
  friend bool operator==(const Cell&, const Cell&) = default;

 private:
  static std::uint64_t spread(std::uint64_t value) {
    value = (value | value << 16) & 0x0000ffff0000ffff;
    value = (value | value << 8) & 0x00ff00ff00ff00ff;
    value = (value | value << 4) & 0x0f0f0f0f0f0f0f0f;
    value = (value | value << 2) & 0x3333333333333333;
    return (value | value << 1) & 0x5555555555555555;
  }
  static std::uint32_t gather(std::uint64_t value) {
    value &= 0x5555555555555555;
    value = (value | value >> 1) & 0x3333333333333333;
    value = (value | value >> 2) & 0x0f0f0f0f0f0f0f0f;
    value = (value | value >> 4) & 0x00ff00ff00ff00ff;
    value = (value | value >> 8) & 0x0000ffff0000ffff;
    return static_cast<std::uint32_t>(value | value >> 16);
  }
};

inline double score_of(Point point) { return static_cast<double>(Cell::containing(point).hash()); }
// The middle of the score's cell. Every score gives some valid point.
Point point_of(double score);
// The eleven characters of the public geohash format, whose latitudes run to the poles.
std::string standard_geohash(Point point);

// In metres along the surface.
double distance(Point from, Point to);
double latitude_distance(double from, double to);

}  // namespace quorate::keyspace::geo
