#include "keyspace/list/partial_lists.h"

#include <gtest/gtest.h>

#include <set>

#include "base/random.h"
#include "keyspace/apply.h"
#include "keyspace/list/list.h"

namespace quorate::keyspace {
namespace {

// Every element that it adds is a new one.
std::string random_changes(Random& random, int& next, std::uint64_t kinds) {
  std::string entries;
  EntryWriter writer(entries);
  for (std::uint64_t left = random.below(30); left > 0; --left) {
    const auto code = static_cast<EffectCode>(List::kPush + random.below(random.chance(0.5) ? 2 : kinds));
    const bool removes = (code & ~1) == List::kRemove;
    ByteWriter operands = writer.add(0, "jobs", code);
    if (code >= List::kPop) operands.varint(random.below(3));
    if ((code & ~1) != List::kPop) operands.string(std::to_string(removes ? random.below(next + 1) : next++));
    writer.close();
  }
  return entries;
}

std::set<int> elements_after(const std::string& entries) {
  List list;
  visit_operands(entries, [&](Slot, std::string_view, EffectCode code, std::string_view operands) {
    ByteReader in(operands);
    EXPECT_TRUE(code == kPutObject || list.apply(code, in));
  });
  std::set<int> elements;
  std::string described;
  EntryWriter writer(described);
  EXPECT_TRUE(list.walk()->next({writer, 0, "jobs"}, 1 << 20));
  writer.close();
  visit_operands(described, [&](Slot, std::string_view, EffectCode, std::string_view operands) {
    elements.insert(std::stoi(std::string(ByteReader(operands).string())));
  });
  return elements;
}

std::string rewritten(const std::string& entries) {
  std::string out;
  PartialLists().rewrite(entries, out);
  return out;
}

TEST(PartialLists, KeepEveryAddedElementThatTheRealListHas) {
  Random random(1);
  for (int round = 0; round < 5000; ++round) {
    int next = 0;
    const std::string before = random_changes(random, next, 2);
    const int first_added = next;
    const std::string tail = random_changes(random, next, round % 2 == 0 ? 4 : 8);
    const std::set<int> kept = elements_after(rewritten(tail));
    for (const int element : elements_after(before + tail))
      ASSERT_TRUE(element < first_added || kept.contains(element)) << round;
  }
}

TEST(PartialLists, LeaveAListAloneThatTheEntriesMake) {
  Random random(1);
  for (int round = 0, next = 0; round < 100; ++round) {
    std::string entries;
    EntryWriter writer(entries);
    ByteWriter operands = writer.add(0, "jobs", kPutObject);
    operands.varint(0);
    operands.fixed(Type::kList);
    writer.close();
    entries += random_changes(random, next, 8);
    EXPECT_EQ(rewritten(entries), entries);
  }
}

}  // namespace
}  // namespace quorate::keyspace
