#include "serving/pipeline_order.h"

#include <gtest/gtest.h>

#include <array>

namespace quorate::serving {
namespace {

constexpr std::array<std::uint64_t, 1> kOneKey{1'000'001}, kAnotherKey{1'000'002};

TEST(PipelineOrder, EachRefusalBearsOnlyOnWhatHadArrived) {
  PipelineOrder order;
  order.add({resp::Reason::kNoReplicas, 5}, 10);
  order.add_write(20);
  EXPECT_EQ(order.refusal_before(9, 5)->reason, resp::Reason::kNoReplicas);
  EXPECT_EQ(order.refusal_before(9, 6), nullptr);
  EXPECT_EQ(order.refusal_before(10, 5), nullptr);
  EXPECT_TRUE(order.follows_refused_write(19) && !order.follows_refused_write(20));
  EXPECT_TRUE(!order.ends_by(19) && order.ends_by(20));
}

TEST(PipelineOrder, UnknownKeysCountAsAllKeysOfTheirSlot) {
  PipelineOrder order;
  order.add_keys(5, kOneKey, 0, 10);
  EXPECT_TRUE(order.follows_refused_key(1, 5, kOneKey));
  EXPECT_FALSE(order.follows_refused_key(1, 5, kAnotherKey));
  EXPECT_TRUE(order.follows_refused_key(1, 5, std::nullopt));
  order.add_keys(5, std::nullopt, 1, 12);
  EXPECT_TRUE(order.follows_refused_key(11, 5, kAnotherKey));
  EXPECT_FALSE(order.follows_refused_key(12, 5, kOneKey));
  EXPECT_FALSE(order.ends_by(11));
}

}  // namespace
}  // namespace quorate::serving
