#include "gateway/core/shard_map.h"

#include <gtest/gtest.h>

namespace quorate::gateway {
namespace {

TEST(ShardMap, SlotsAreInTransitBetweenTheNewsOfTheirTwoOwners) {
  ShardMap map(0);
  map.learn_all({{.id = 0, .epoch = 1, .slots = {0, 99}}, {.id = 1, .epoch = 2, .slots = {100, 16383}}}, {});
  EXPECT_FALSE(map.has_slots_in_transit(0));
  map.learn({.id = 0, .epoch = 3, .slots = {0, 49}});
  EXPECT_TRUE(map.has_slots_in_transit(0));
  EXPECT_FALSE(map.has_slots_in_transit(1));
  map.learn({.id = 1, .epoch = 4, .slots = {50, 16383}});
  EXPECT_FALSE(map.has_slots_in_transit(0));
}

}  // namespace
}  // namespace quorate::gateway
