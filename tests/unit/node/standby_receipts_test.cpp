#include <gtest/gtest.h>

#include "node/standby/receipts.h"

namespace quorate::standby {
namespace {

feed::Cursor cursor_at(std::uint64_t offset) { return {.place = {.position = {.offset = {offset}}}}; }

TEST(StandbyReceipts, EverySlotNeedsOne) {
  Receipts receipts;
  receipts.follow({0, 9}, {100});
  receipts.note({0, 4}, cursor_at(100));
  EXPECT_FALSE(receipts.cover({50}, {50}));
  receipts.note({5, 9}, cursor_at(50));
  EXPECT_TRUE(receipts.cover({50}, {50}));
  EXPECT_FALSE(receipts.cover({50}, {51}));
}

TEST(StandbyReceipts, SlotsThatHaveLeftCountForEarlierWrites) {
  Receipts receipts;
  receipts.follow({0, 9}, {100});
  receipts.follow({0, 4}, {200});
  receipts.note({0, 4}, cursor_at(200));
  EXPECT_TRUE(receipts.cover({101}, {200}));
  EXPECT_FALSE(receipts.cover({100}, {200}));
  receipts.note({5, 9}, cursor_at(100));
  EXPECT_TRUE(receipts.cover({100}, {200}));
}

TEST(StandbyReceipts, SlotsThatHaveLeftAreCoveredOnceTheStandbyKeepsUpWithTheirOwner) {
  Receipts receipts;
  for (Slot last = 100; last > 0; --last) receipts.follow({0, last}, {200U - last}, /*now=*/1000);
  receipts.note({0, 1}, cursor_at(199));
  for (const feed::Millis through : {2000, 2000, 900, 1000}) receipts.note_elsewhere({2, 100}, through);
  EXPECT_FALSE(receipts.cover({100}, {199}));
  receipts.note_elsewhere({2, 100}, 1001);
  EXPECT_TRUE(receipts.cover({100}, {199}));
}

}  // namespace
}  // namespace quorate::standby
