#include "keyspace/holds.h"

#include <gtest/gtest.h>

namespace quorate::keyspace {
namespace {

std::string held_by(const Holds& holds, std::string_view token) {
  const SlotSet* const slots = holds.slots_of(Hold::Kind::kMigration, token);
  return slots != nullptr ? slots->text() : "none";
}

TEST(Holds, ALaterMigrationTakesSlotsFromAnEarlierOne) {
  const Holds holds = Holds().with_migration("old", {0, 99}).with_migration("new", {50, 149});
  EXPECT_EQ(held_by(holds, "old"), "0-49");
  EXPECT_EQ(held_by(holds.with_migration("new", {0, 49}), "old"), "none");
  EXPECT_EQ(holds.without_migration("old").withheld().migrating.text(), "50-149");
  EXPECT_EQ(holds.without_migration("old").without_migration("new").value(), "");
}

TEST(Holds, MovedSlotsAreHeldAsTheirSourceHeldThem) {
  const Holds source = Holds().with_migration("new", {0, 99});
  const Holds target = Holds().with_migration("new", {500, 599}).with_migration("stale", {90, 199});
  const Holds after = target.after_move(source, {80, 149});
  EXPECT_EQ(held_by(after, "new"), "80-99,500-599");
  EXPECT_EQ(held_by(after, "stale"), "150-199");
}

TEST(Holds, ARestoreKeepsTheHoldOnSlotsThatAreOnTheirWay) {
  const Holds holds = Holds().with_migration("m", {0, 199}).with_restore("1-1", {0, 49}, /*owned=*/{0, 99});
  EXPECT_EQ(holds.withheld().restoring.text(), "0-49");
  EXPECT_EQ(held_by(holds, "m"), "50-199");
  EXPECT_EQ(holds.without_migration("1-1").value(), holds.value());
}

TEST(Holds, ARestoresHoldMovesWithAStandbysSlots) {
  const Holds stale = Holds().with_restore("1-1", {0, 199}, /*owned=*/{0, 199});
  const Holds source = Holds().with_restore("1-2", {50, 299}, /*owned=*/{0, 299});
  EXPECT_EQ(stale.after_move(source, {0, 199}).withheld().restoring.text(), "50-199");
}

struct ReleasedRestore {
  std::string token;
  SlotSet slots;

  QUORATE_FIELDS(token, slots)
};

TEST(Holds, AHoldThatWasStoredWithNoKindIsARestore) {
  const Holds holds(encoded(std::vector<ReleasedRestore>{{"1-1", {0, 9}}}));
  EXPECT_EQ(holds.withheld().restoring.text(), "0-9");
  EXPECT_TRUE(holds.withheld().migrating.empty());
}

}  // namespace
}  // namespace quorate::keyspace
