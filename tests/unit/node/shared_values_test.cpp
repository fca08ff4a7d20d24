#include "node/live/shared_values.h"

#include <gtest/gtest.h>

#include <algorithm>

namespace quorate::node {
namespace {

using enum SharedValue::Kind;

TEST(SharedValues, EveryOrderOfNewsEndsAlike) {
  std::vector<SharedValue> news{{kSetting, "a", 1, "old"},     {kSetting, "a", 2, "one"},
                                {kSetting, "a", 2, "rival"},   {kUser, "a", 1, "on"},
                                {kUser, "a", 2, std::nullopt}, {kUser, "b", 1, ""}};
  const std::vector<SharedValue> expected{news[2], news[4], news[5]};
  SharedValues direct;
  for (const SharedValue& value : expected) direct.merge(value);
  do {
    SharedValues values;
    for (const SharedValue& value : news) {
      const std::uint64_t before = values.digest();
      const bool merged = values.merge(value);
      ASSERT_EQ(merged, values.digest() != before);
    }
    ASSERT_EQ(values.all(), expected);
    ASSERT_EQ(values.digest(), direct.digest());
  } while (std::ranges::next_permutation(news).found);
}

}  // namespace
}  // namespace quorate::node
