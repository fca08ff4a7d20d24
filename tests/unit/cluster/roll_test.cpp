#include "cluster/state/roll.h"

#include "cluster/state/tally.h"
#include "unit/cluster/fleet.h"

namespace quorate::cluster {
namespace {

using testing::ElementsAre;
using Voice = Tally::Voice;

bool quorum(unsigned seats, unsigned margin, unsigned seated, unsigned restarted, unsigned doubtful) {
  Tally tally(Roll{.seats = std::vector<Seat>(seats), .margin = margin});
  unsigned seat = 0;
  while (seated-- > 0) tally.count(seat++, Voice::kSeated);
  while (restarted-- > 0) tally.count(seat++, Voice::kRestarted);
  while (doubtful-- > 0) tally.count(seat++, Voice::kDoubtful);
  return tally.majority() || tally.has_cold_quorum();
}

std::vector<unsigned> wanted(const Fleet& fleet) {
  std::vector<unsigned> numbers;
  for (const Seat& seat : wanted_seats(fleet.map)) numbers.push_back(number_of(seat.node));
  return numbers;
}

TEST(Tally, RestartedRunsNeedAMargin) {
  EXPECT_TRUE(quorum(180, 18, 91, 0, 0));
  EXPECT_FALSE(quorum(180, 18, 90, 18, 0));
  EXPECT_TRUE(quorum(180, 18, 90, 19, 0));
  EXPECT_FALSE(quorum(3, 1, 1, 1, 0));
  EXPECT_TRUE(quorum(3, 3, 0, 3, 0));
  EXPECT_TRUE(quorum(1, 1, 0, 1, 0));
}

TEST(Tally, FoldersKnownToBeOldDoNotCount) {
  EXPECT_TRUE(quorum(7, 1, 0, 5, 2));
  EXPECT_FALSE(quorum(3, 1, 0, 2, 1));
  EXPECT_FALSE(quorum(3, 1, 0, 1, 2));
  EXPECT_FALSE(quorum(1, 1, 0, 0, 1));
}

TEST(Tally, ASeatCountsOnce) {
  Tally tally(Roll{.seats = std::vector<Seat>(3), .margin = 1});
  for (const Voice voice : {Voice::kSeated, Voice::kSeated, Voice::kRestarted}) tally.count(0, voice);
  EXPECT_EQ(tally.total(), 1);
  EXPECT_FALSE(tally.enough_folders());
}

TEST(Roll, IsHeldOnlyWithTheRecordsBehindItsFloors) {
  Fleet fleet(9, 3, {{0, 1, 2}, {4, 5, 3}, {8, 6, 7}});
  const Roll next = fleet.map.roll().after(
      {.number = 2, .unseated = {1}, .seated = {{id_of(5), RunId(1005)}}, .floors = {fleet.next_epoch(1)}});
  EXPECT_FALSE(fleet.map.merge(next));
  fleet.choose(fleet.record(1));
  ASSERT_TRUE(fleet.map.merge(next));
  EXPECT_TRUE(fleet.map.roll().seats_run(id_of(5), RunId(1005)));
  EXPECT_FALSE(fleet.map.roll().seat_of(id_of(4)));
}

TEST(Seating, LendsTheSeatOfADeadShard) {
  Fleet fleet(9, 3, {{0, 1, 2}, {4, 5, 3}, {8, 6, 7}});
  EXPECT_THAT(wanted(fleet), ElementsAre(0, 4, 8));
  for (const unsigned number : {3, 4, 5}) fleet.fail(number);
  EXPECT_THAT(wanted(fleet), ElementsAre(0, 1, 8));
}

TEST(Seating, FillsASmallRollToThreeAndKeepsADeadSeat) {
  Fleet fleet(3, 3, {{0, 1, 2}});
  EXPECT_THAT(wanted(fleet), ElementsAre(0, 1, 2));
  fleet.fail(0);
  EXPECT_THAT(wanted(fleet), ElementsAre(0, 1, 2));
}

TEST(Seating, OutweighsARackThatHoldsMostPrimaries) {
  const Fleet fleet(9, 3, {{0, 1, 2}, {3, 4, 5}, {7, 6, 8}});
  const std::vector<unsigned> seats = wanted(fleet);
  EXPECT_EQ(seats.size(), 5);
  EXPECT_EQ(std::ranges::count_if(seats, [](unsigned number) { return number % 3 == 0; }), 2);
}

TEST(Seating, OutweighsAHostAmongTwoRacks) {
  Fleet fleet(12, 3, {{0, 1, 2}, {3, 4, 5}, {7, 6, 8}, {11, 9, 10}});
  for (unsigned number = 0; number < 12; ++number)
    fleet.edit(number, [&](NodeEntry& entry) { entry.rack = number % 3 == 2 ? "r2" : "r1"; });
  const std::vector<unsigned> seats = wanted(fleet);
  EXPECT_EQ(seats.size(), 5);
  EXPECT_EQ(std::ranges::count_if(seats, [](unsigned number) { return number % 3 == 0; }), 2);
}

TEST(Seating, AddsNothingWhereNoNumberOfSeatsWouldHelp) {
  EXPECT_THAT(wanted(Fleet(12, 2, {{0, 1, 2}, {3, 4, 5}, {6, 7, 8}, {9, 10, 11}})), ElementsAre(0, 3, 6, 9));
}

}  // namespace
}  // namespace quorate::cluster
