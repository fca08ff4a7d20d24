#include "keyspace/hash_table.h"

#include <gtest/gtest.h>

#include <map>
#include <set>
#include <string>

#include "keyspace/memory.h"

namespace quorate::keyspace {
namespace {

struct Node {
  std::string name;
  std::string_view key() const { return name; }
};

class HashTableTest : public ::testing::Test {
 protected:
  void add(std::uint64_t number) {
    const std::string name = std::to_string(number);
    const auto [at, added] = model.try_emplace(name, Node{name});
    ASSERT_EQ(table.find(name), added ? nullptr : &at->second);
    if (added) table.insert(&at->second, hash_key(name), number % 3 == 0);
  }
  void remove(std::uint64_t number) {
    const auto at = model.find(std::to_string(number));
    ASSERT_EQ(table.erase(std::to_string(number)), at == model.end() ? nullptr : &at->second);
    if (at != model.end()) model.erase(at);
  }
  void add_range(std::uint64_t first, std::uint64_t end) {
    while (first < end) add(first++);
  }

  const std::size_t bytes_before = allocated_bytes;
  std::map<std::string, Node> model;
  HashTable<Node> table;
  Random random{7};
};

TEST_F(HashTableTest, MatchesAMapWhileGrowingAndShrinking) {
  for (const double adding : {0.9, 0.1, 0.6, 0.0}) {
    for (int i = 0; i < 40000; ++i)
      random.chance(adding) ? add(random.below(9000)) : remove(random.below(9000));
    ASSERT_EQ(table.size(), model.size());
    std::size_t visited = 0;
    table.for_each([&](Node* node) { visited += node == &model.at(node->name); });
    ASSERT_EQ(visited, model.size());
  }
  for (int i = 0; i < 9000; ++i) remove(i);
  EXPECT_EQ(allocated_bytes, bytes_before);
}

TEST_F(HashTableTest, ScanMeetsEachNodeOnceWhileTheTableGrows) {
  add_range(0, 500);
  std::multiset<std::string> seen;
  std::uint64_t cursor = 0;
  do {
    cursor = table.scan(cursor, [&](Node* node) { seen.insert(node->name); });
    add_range(model.size(), model.size() + 5);
  } while (cursor != 0);
  for (int i = 0; i < 500; ++i) EXPECT_EQ(seen.count(std::to_string(i)), 1U) << i;
}

TEST_F(HashTableTest, ScanMissesNothingWhileTheTableSwellsAndShrinks) {
  add_range(0, 200);
  for (int round = 0; round < 20; ++round) {
    std::set<std::string> seen;
    std::uint64_t cursor = 0;
    do {
      cursor = table.scan(cursor, [&](Node* node) { seen.insert(node->name); });
      const std::size_t size = 200 + (random.chance(0.5) ? random.below(1000) : 0);
      add_range(model.size(), size);
      while (model.size() > size) remove(model.size() - 1);
    } while (cursor != 0);
    for (int i = 0; i < 200; ++i) ASSERT_TRUE(seen.contains(std::to_string(i))) << i;
  }
}

TEST_F(HashTableTest, MarksSurviveSplitsAndMerges) {
  add_range(0, 3000);
  for (int i = 300; i < 3000; ++i) remove(i);
  std::size_t marked = 0;
  std::uint64_t cursor = 0;
  do {
    cursor = table.scan_marked(cursor, [&](Node* node) {
      EXPECT_EQ(std::stoi(node->name) % 3, 0);
      ++marked;
    });
  } while (cursor != 0);
  EXPECT_EQ(marked, 100U);
}

TEST_F(HashTableTest, PicksEvenly) {
  add_range(0, 100);
  std::map<Node*, int> picks;
  for (int i = 0; i < 100000; ++i) ++picks[table.pick(random)];
  ASSERT_EQ(picks.size(), 100U);
  for (const auto& [node, count] : picks) EXPECT_NEAR(count, 1000, 300);
}

TEST_F(HashTableTest, TakesUnderFourteenBytesANodeAtEverySize) {
  add_range(0, 5000);
  for (std::size_t size = 5000; size < 40000; size += 1000) {
    add_range(model.size(), size);
    EXPECT_LT(allocated_bytes - bytes_before, 14 * size);
  }
}

TEST_F(HashTableTest, DrainsInBoundedSteps) {
  add_range(0, 5000);
  for (bool done = false; !done;) {
    std::size_t budget = 100, disposed = 0;
    done = table.drain(budget, [&](Node* node) { disposed += model.erase(std::string(node->name)); });
    ASSERT_LT(disposed, 200U);
  }
  EXPECT_TRUE(model.empty());
  EXPECT_EQ(allocated_bytes, bytes_before);
}

}  // namespace
}  // namespace quorate::keyspace
