#include "keyspace/hash/large_hash.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <map>
#include <string>

#include "base/random.h"

namespace quorate::keyspace {
namespace {

TEST(LargeHash, CountsDueFieldsThroughChangesAndInBothDirectionsOfTime) {
  LargeHash hash;
  std::map<std::string, UnixMillis> model;
  Random random(1);
  const auto some_time = [&] { return static_cast<UnixMillis>(1'800'000'000'000 + random.below(20)); };
  for (int step = 0; step < 5000; ++step) {
    const std::string name = std::to_string(random.below(50));
    if (random.below(4) == 0) {
      ASSERT_EQ(hash.erase(name), model.erase(name) == 1);
    } else {
      hash.set({name, "value", model[name] = random.below(4) == 0 ? kNoDeadline : some_time()});
    }
    const UnixMillis now = some_time();
    const auto is_due = [&](const auto& field) { return field.second != kNoDeadline && field.second < now; };
    ASSERT_EQ(hash.count_due(now), static_cast<std::size_t>(std::ranges::count_if(model, is_due)));
  }
}

}  // namespace
}  // namespace quorate::keyspace
