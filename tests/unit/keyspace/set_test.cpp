#include "keyspace/set/set.h"

#include <gtest/gtest.h>

#include <set>

#include "unit/keyspace/scratch_recorder.h"

namespace quorate::keyspace {
namespace {

TEST(Set, AgreesWithAModelPackedAndLarge) {
  Random random(5);
  ScratchRecorder out;
  for (const std::size_t names : {3, 120, 2000}) {
    Set set;
    std::set<std::string, std::less<>> model;
    for (int step = 0; step < 10000; ++step) {
      const std::size_t number = random.below(names);
      const std::string name = number == 0 ? "" : std::to_string(number);
      ASSERT_EQ(set.contains(name), model.contains(name));
      if (random.chance(0.6)) {
        ASSERT_EQ(set.insert(name, out), model.insert(name).second);
        ASSERT_TRUE(model.contains(set.pick(random)));
      } else {
        ASSERT_EQ(set.erase(name, out), model.erase(name) == 1);
      }
      ASSERT_EQ(set.size(), model.size());
    }
    set.for_each([&](std::string_view name) { EXPECT_EQ(model.erase(std::string(name)), 1u); });
    EXPECT_TRUE(model.empty());
    EXPECT_EQ(set.encoding(), names > Set::kMaxPacked ? "hashtable" : "listpack");
  }
}

}  // namespace
}  // namespace quorate::keyspace
