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

}  // namespace
}  // namespace quorate::standby
