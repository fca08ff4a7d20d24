#include <gtest/gtest.h>

#include <cmath>

#include "keyspace/geo/search.h"
#include "unit/keyspace/scratch_recorder.h"

namespace quorate::keyspace::geo {
namespace {

TEST(Geohash, MatchesPublishedValues) {
  const Point palermo = {13.361389, 38.115556};
  const Point catania = {15.087269, 37.502669};
  EXPECT_EQ(score_of(palermo), 3479099956230698);
  EXPECT_EQ(standard_geohash(point_of(score_of(palermo))), "sqc8b49rny0");
  EXPECT_NEAR(distance(point_of(score_of(palermo)), point_of(score_of(catania))), 166274.1516, 1e-4);
}

TEST(Geohash, AnyScoreIsAValidPoint) {
  for (const double score : {-HUGE_VAL, -1.0, 0.5, 0x1p52, 0x1p63, 1e300, HUGE_VAL})
    EXPECT_TRUE(point_of(score).valid());
}

// Members and queries scattered round one place, some on a coarse lattice so that distances tie.
class Town {
 public:
  explicit Town(std::uint64_t seed) : random_(seed) {
    const std::size_t members = 1 + random_.below(random_.chance(0.5) ? 120 : 3000);
    for (std::size_t i = 0; i < members; ++i) {
      const double score = random_.chance(0.01) ? (random_.fraction() - 0.3) * 0x1p53 : score_of(somewhere());
      set.put(set.look_up(std::to_string(i)), score, out_);
    }
  }

  Query query() {
    const double metres = span_ * 1e5 * std::pow(10, 2.5 * random_.fraction() - 2);
    Query query = {
        {.centre = somewhere(), .radius = metres}, Query::Order::kNearestFirst, 1 + random_.below(20)};
    if (random_.chance(0.3)) query.shape.centre = point_of(set.pick(random_).second);
    if (random_.chance(0.2))
      query.shape.radius = distance(query.shape.centre, point_of(set.pick(random_).second));
    if (random_.chance(0.3)) {
      query.shape.kind = Shape::Kind::kBox;
      query.shape.width = metres * 2 * random_.fraction();
      query.shape.height = metres;
    }
    query.wants_distances = random_.chance(0.5);
    return query;
  }

  SortedSet set;

 private:
  Point somewhere() {
    const auto offset = [&] {
      return span_ * (lattice_ ? random_.below(16) / 16.0 : random_.fraction()) - span_ / 2;
    };
    return {std::remainder(middle_.longitude + offset(), 360), middle_.latitude + offset()};
  }

  Random random_;
  ScratchRecorder out_;
  Point middle_ = random_.chance(0.2) ? Point{random_.chance(0.5) ? 0.0 : 180.0, 0}
                                      : Point{360 * random_.fraction() - 180, 156 * random_.fraction() - 78};
  double span_ = std::pow(10, 5 * random_.fraction() - 4.5);  // Degrees.
  bool lattice_ = random_.chance(0.3);
};

TEST(GeoSearch, NearestFirstGivesTheAnswerOfMeasuringEveryMember) {
  int answered = 0;
  for (std::uint64_t seed = 0; seed < 150; ++seed) {
    Town town(seed);
    for (int i = 0; i < 40; ++i) {
      const Query query = town.query();
      std::vector<Match> expected;
      std::vector<Match> found;
      if (!search_nearest(town.set, query, found)) continue;
      ++answered;
      town.set.for_each([&](std::string_view name, double score) {
        const auto metres =
            score >= 0 && score < 0x1p52 ? query.shape.measure(point_of(score)) : std::nullopt;
        if (metres) expected.push_back({name, score, *metres});
      });
      keep_in_order(expected, query.order, query.count);
      ASSERT_EQ(found.size(), expected.size()) << "seed " << seed << ", query " << i;
      for (std::size_t rank = 0; rank < found.size(); ++rank) {
        ASSERT_EQ(found[rank].name, expected[rank].name) << "seed " << seed << ", query " << i;
        ASSERT_TRUE(!query.wants_distances || found[rank].metres == expected[rank].metres);
      }
      search_cover(town.set, query, found);
      ASSERT_EQ(found.size(), expected.size()) << "the cover: seed " << seed << ", query " << i;
    }
  }
  EXPECT_GT(answered, 4000);
}

}  // namespace
}  // namespace quorate::keyspace::geo
