#include "base/slots.h"

#include <gtest/gtest.h>

#include <set>

#include "base/address.h"
#include "base/random.h"

namespace quorate {
namespace {

TEST(KeySlot, FollowsRedisCluster) {
  EXPECT_EQ(key_slot("123456789"), 0x31c3);
  EXPECT_EQ(key_slot("foo"), 12182);
  EXPECT_EQ(key_slot("{trip:7}.fare"), key_slot("trip:7"));
  EXPECT_EQ(key_slot("a{{b}}c"), key_slot("{b"));
  EXPECT_NE(key_slot("a{}{b}"), key_slot("b"));
}

TEST(SlotSet, BehavesAsASet) {
  Random random(1);
  SlotSet set;
  std::set<Slot> model;
  for (int step = 0; step < 2000; ++step) {
    const auto first = static_cast<Slot>(random.below(100));
    const SlotSet range(first, static_cast<Slot>(first + random.below(9)));
    const bool add = random.chance(0.5);
    set = add ? set | range : set - range;
    range.for_each([&](Slot slot) { add ? void(model.insert(slot)) : void(model.erase(slot)); });
    ASSERT_TRUE(set.valid());
    ASSERT_EQ(set.size(), model.size());
    for (Slot slot = 0; slot < 110; ++slot) ASSERT_EQ(set.contains(slot), model.contains(slot));
    ASSERT_EQ(decoded<SlotSet>(encoded(set)), set);
  }
}

TEST(Codec, RefusesShortLongAndInvalidInput) {
  const std::string bytes = encoded(Address{"example", 7000});
  EXPECT_EQ(decoded<Address>(bytes), (Address{"example", 7000}));
  for (std::size_t size = 0; size < bytes.size(); ++size)
    EXPECT_FALSE(decoded<Address>(bytes.substr(0, size)));
  EXPECT_FALSE(decoded<Address>(bytes + 'x'));
  EXPECT_FALSE(decoded<SlotSet>(encoded(std::vector<SlotRange>{{5, 9}, {7, 12}})));
}

TEST(Address, ParsesHostsAndRefusesTheRest) {
  EXPECT_EQ(Address::parse("[::1]:7000"), (Address{"::1", 7000}));
  EXPECT_EQ(Address::parse("db:7000")->text(), "db:7000");
  for (const char* bad : {"db", ":7000", "db:", "db:0", "db:70000", "db:7x"})
    EXPECT_FALSE(Address::parse(bad)) << bad;
}

TEST(SlotSet, FindsTheNextSlot) {
  const SlotSet slots = parse_slots("3-4,9");
  EXPECT_EQ(slots.first_from(0), 3);
  EXPECT_EQ(slots.first_from(4), 4);
  EXPECT_EQ(slots.first_from(5), 9);
  EXPECT_EQ(slots.first_from(10), std::nullopt);
}

TEST(SlotSet, CoarseningFillsTheSmallestGaps) {
  const SlotSet slots = parse_slots("1,3,100-110,115,9000");
  EXPECT_EQ(slots.coarsened(5), slots);
  EXPECT_EQ(slots.coarsened(3).text(), "1-3,100-115,9000");
  EXPECT_EQ(slots.coarsened(1).text(), "1-9000");
}

}  // namespace
}  // namespace quorate
