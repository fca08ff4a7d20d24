// The nearest few members, found without trigonometry for each candidate.
//
// The members next to the centre in score order are mostly close to it on the map too, so they give a first
// bound on how far the answer reaches. At most nine cells of about that size cover the rest, and the bound
// tightens as they are read. Candidates are ranked by a polynomial for their gap: the square of the chord to
// the centre on a unit sphere. Where its error could change the answer, the exact distance decides.
#include <algorithm>
#include <array>
#include <bit>
#include <cmath>

#include "keyspace/geo/search.h"

namespace quorate::keyspace::geo {
namespace {

constexpr std::size_t kMaxCount = 100;
constexpr std::size_t kMaxCandidates = 128;  // The answer, and those that tie with its last member.
// Within these limits the polynomial's relative error is under 1e-8.
constexpr double kMaxAngle = 0.005;  // 32 km.
constexpr double kMaxCentreLatitude = 75;
// A larger shape can reach over a pole, and then its cover leaves out some of the shape.
constexpr double kMaxReach = 1e6;

constexpr double kGridSize = 1u << kGridBits;
constexpr double kColumnAngle = 2 * kMaxLongitude * kRadiansPerDegree / kGridSize;
constexpr double kRowAngle = 2 * kMaxLatitude * kRadiansPerDegree / kGridSize;
constexpr std::uint64_t kRowMask = 0x5555555555555555;
constexpr std::uint64_t kColumnMask = ~kRowMask;

double square(double value) { return value * value; }
double chord_squared(double angle) { return square(angle) * (1 - square(angle) * (1.0 / 12)); }
// A member whose gap is above this is truly farther than one at `gap`.
double clearly_beyond(double gap) { return gap * (1 + 2e-7) + 1e-19; }

class NearestSearch {
 public:
  NearestSearch(const SortedSet& set, const Query& query)
      : set_(set),
        query_(query),
        column_((query.shape.centre.longitude + kMaxLongitude) * (kRadiansPerDegree / kColumnAngle)),
        row_((query.shape.centre.latitude + kMaxLatitude) * (kRadiansPerDegree / kRowAngle)),
        cosine_(std::cos(query.shape.centre.latitude * kRadiansPerDegree)),
        sine_(std::sin(query.shape.centre.latitude * kRadiansPerDegree)),
        least_column_angle_(kColumnAngle * (cosine_ - kMaxAngle)) {}

  bool run(std::vector<Match>& matches) {
    const Shape& shape = query_.shape;
    const bool box = shape.kind == Shape::Kind::kBox;
    const double outer = shape.reach() * (box ? 1.05 : 1) / kEarthRadius;
    const double inner = box ? std::min(shape.width, shape.height) * 0.475 : shape.radius * 0.9999;
    surely_inside_ = square(inner * shape.metres_per_unit / kEarthRadius) - 1e-19;
    const double first_bound = clearly_beyond(square(std::min(outer, kMaxAngle)));
    bound_ = first_bound;
    if (!fit_box()) return false;

    read_neighbours();
    read_cells();
    if (overflowed_ || (outer > kMaxAngle && bound_ == first_bound)) return false;
    report(matches);
    return true;
  }

 private:
  struct Candidate {
    double gap;
    double score;
    const void* handle;
  };

  // Fits a box of grid cells round the bound. Fails where the longitudes wrap.
  bool fit_box() {
    const double angle = std::sqrt(bound_) * 1.001;
    half_width_ = angle / least_column_angle_ + 1;
    half_height_ = angle * (1 / kRowAngle) + 1;
    if (column_ < half_width_ || column_ + half_width_ >= kGridSize) return false;
    low_ = {static_cast<std::uint32_t>(column_ - half_width_),
            static_cast<std::uint32_t>(row_ - half_height_)};
    high_ = {static_cast<std::uint32_t>(column_ + half_width_),
             static_cast<std::uint32_t>(row_ + half_height_)};
    low_hash_ = low_.hash();
    high_hash_ = high_.hash();
    return true;
  }

  void read_neighbours() {
    const auto centre = static_cast<double>(centre_cell().hash());
    const auto start = set_.first_from(centre);
    start.warm_neighbours();
    // Each walk stops between two different scores, so what was read is a range of scores.
    auto member = start;
    read_from_ = read_to_ = centre;
    for (std::size_t read = 0; member && (read < query_.count || member.score() == read_to_); ++read) {
      read_to_ = member.score();
      if (read_to_ >= 0x1p52) break;
      consider(member);
      member.next();
    }
    read_to_ = member ? member.score() : 0x1p52;
    member = start;
    member.previous();
    for (std::size_t read = 0; member && (read < query_.count || member.score() == read_from_); ++read) {
      read_from_ = member.score();
      if (read_from_ < 0) break;
      consider(member);
      member.previous();
    }
    if (!member) read_from_ = 0;
  }

  void read_cells() {
    fit_box();
    // A cell may be half as many columns wide as it is rows high, which is squarer on the ground.
    const unsigned width_bits = std::bit_width(static_cast<std::uint32_t>(half_width_));
    const unsigned row_bits =
        std::max<unsigned>(width_bits, std::bit_width(static_cast<std::uint32_t>(half_height_)));
    const unsigned column_bits = std::max(width_bits, row_bits - 1);
    const std::uint32_t width = 1u << column_bits;
    const std::uint32_t height = 1u << row_bits;
    const Cell home = {centre_cell().column & -width, centre_cell().row & -height};

    struct Strip {
      std::uint32_t start;
      double gap;  // No member in the strip is nearer.
    };
    const auto strips = [](double centre, std::uint32_t start, std::uint32_t size, double angle) {
      const Strip before = {start - size, square((centre - start) * angle * 0.999)};
      const Strip after = {start + size, square((start + size - centre) * angle * 0.999)};
      return before.gap < after.gap ? std::array{Strip{start, 0}, before, after}
                                    : std::array{Strip{start, 0}, after, before};
    };
    const auto columns = strips(column_, home.column, width, least_column_angle_);
    const auto rows = strips(row_, home.row, height, kRowAngle);
    constexpr std::pair<int, int> kNearestFirst[] = {{0, 0}, {0, 1}, {1, 0}, {1, 1}, {0, 2},
                                                     {2, 0}, {1, 2}, {2, 1}, {2, 2}};
    double fitted = bound_;
    for (const auto& [across, along] : kNearestFirst) {
      if (columns[across].gap + rows[along].gap > bound_) continue;
      if (fitted != bound_) fit_box();
      fitted = bound_;
      // Hashes grow with both column and row, so the corners of the part inside the box bound its scores.
      const Cell first = {std::max(columns[across].start, low_.column),
                          std::max(rows[along].start, low_.row)};
      const Cell last = {std::min(columns[across].start + width - 1, high_.column),
                         std::min(rows[along].start + height - 1, high_.row)};
      if (first.column > last.column || first.row > last.row) continue;
      const auto from = static_cast<double>(first.hash());
      const auto to = static_cast<double>(last.hash() + 1);
      read_scores(from, std::min(to, read_from_));
      read_scores(std::max(from, read_to_), to);
    }
  }

  void read_scores(double from, double to) {
    if (from >= to) return;
    for (auto member = set_.first_from(from); member && member.score() < to; member.next()) consider(member);
  }

  void consider(const SortedSet::Iterator& member) {
    const auto hash = static_cast<std::uint64_t>(static_cast<std::int64_t>(member.score()));
    const auto outside = [&](std::uint64_t mask) {
      return (hash & mask) - (low_hash_ & mask) > (high_hash_ & mask) - (low_hash_ & mask);
    };
    if (outside(kColumnMask) | outside(kRowMask)) return;

    const Cell cell = Cell::from_hash(hash);
    const double north = (cell.row + 0.5 - row_) * kRowAngle;
    const double along = chord_squared(north);
    const double cosine = cosine_ * (1 - along / 2) - sine_ * north * (1 - square(north) * (1.0 / 6));
    const double gap = along + cosine_ * cosine * chord_squared((cell.column + 0.5 - column_) * kColumnAngle);
    if (gap <= bound_) admit({gap, member.score(), member.handle()});
  }

  void admit(const Candidate& candidate) {
    if (candidate.gap >= surely_inside_ && !query_.shape.measure(point_of(candidate.score))) return;
    if (found_ == kMaxCandidates) {
      overflowed_ = true;
      return;
    }
    std::size_t index = found_++;
    for (; index > 0 && best_[index - 1].gap > candidate.gap; --index) best_[index] = best_[index - 1];
    best_[index] = candidate;
    if (found_ < query_.count) return;
    bound_ = std::min(bound_, clearly_beyond(best_[query_.count - 1].gap));
    while (best_[found_ - 1].gap > bound_) --found_;
  }

  void report(std::vector<Match>& matches) const {
    matches.clear();
    for (std::size_t i = 0; i < found_; ++i) prefetch(best_[i].handle);
    bool close_call = false;
    for (std::size_t i = 0; i < found_; ++i) {
      close_call |= i > 0 && best_[i].gap <= clearly_beyond(best_[i - 1].gap);
      matches.push_back({set_.name_of(best_[i].handle), best_[i].score, 0});
    }
    if (!close_call && !query_.wants_distances) return;
    for (Match& match : matches) match.metres = distance(query_.shape.centre, point_of(match.score));
    if (close_call) keep_in_order(matches, query_.order, query_.count);
  }

  Cell centre_cell() const { return {static_cast<std::uint32_t>(column_), static_cast<std::uint32_t>(row_)}; }

  const SortedSet& set_;
  const Query& query_;
  const double column_, row_;        // The centre, in fractions of grid cells.
  const double cosine_, sine_;       // Of the centre's latitude.
  const double least_column_angle_;  // The narrowest that a column gets within kMaxAngle.
  double surely_inside_ = 0;         // A smaller gap is inside the shape.
  double bound_ = 0;                 // A larger gap is not in the answer.

  double half_width_ = 0, half_height_ = 0;
  Cell low_, high_;
  std::uint64_t low_hash_ = 0, high_hash_ = 0;
  double read_from_ = 0, read_to_ = 0;  // The neighbours' scores, the end excluded.

  std::array<Candidate, kMaxCandidates> best_;  // By gap.
  std::size_t found_ = 0;
  bool overflowed_ = false;
};

}  // namespace

bool search_nearest(const SortedSet& set, const Query& query, std::vector<Match>& matches) {
  return query.order == Query::Order::kNearestFirst && !query.any && query.count > 0 &&
         query.count <= kMaxCount && query.shape.kind != Shape::Kind::kPolygon &&
         query.shape.reach() <= kMaxReach && std::abs(query.shape.centre.latitude) <= kMaxCentreLatitude &&
         NearestSearch(set, query).run(matches);
}

}  // namespace quorate::keyspace::geo
