#include <gtest/gtest.h>

#include <map>
#include <thread>

#include "keyspace/hash/hashes.h"
#include "keyspace/heap/defragmenter.h"
#include "keyspace/strings.h"

namespace quorate::keyspace {
namespace {

constexpr UnixMillis kHeapStart = 1'800'000'000'000;

template <typename Body>
void with_fresh_heap(Body body) {
  std::thread(body).join();
}

struct HeapNode {
  Keyspace db;
  Defragmenter defragmenter{db.store()};
  Instant now{};
  std::map<int, std::string> model;

  // A few slots have tables of many segments, and the others small ones.
  static Slot slot_of(int number) { return number % 2 == 0 ? number % 6 : number % 999; }
  void set(int number, std::size_t size) {
    db.begin(slot_of(number), kHeapStart);
    const std::string& value = model[number] = std::string(size, static_cast<char>('a' + number % 26));
    set_string(db, std::to_string(number), value, number % 3 == 0 ? kHeapStart + 10 : kNoDeadline);
  }
  void erase(int number) {
    db.begin(slot_of(number), kHeapStart);
    EXPECT_EQ(db.erase(std::to_string(number)), model.erase(number) == 1);
  }
  bool step() { return (now = std::min(defragmenter.step(now), now + 1h)) < Instant(1h); }
  void settle() {
    while (step()) {
    }
  }
  void expect_intact() const {
    for (const auto& [number, value] : model) {
      const Item* const item = db.peek(slot_of(number), std::to_string(number));
      ASSERT_TRUE(item != nullptr && string_value(*item) == value) << number;
    }
  }
};

TEST(Heap, BlocksOfEverySizeAreDistinctAndAligned) {
  with_fresh_heap([] {
    Random random(1);
    std::map<char*, std::size_t> live;
    for (int step = 0; step < 60000; ++step) {
      const std::size_t size = 1 + random.below(std::size_t{1} << random.below(14));
      auto* const block = static_cast<char*>(allocate(size));
      const std::size_t usable = size_class(size);
      ASSERT_GE(usable, size);
      ASSERT_EQ(std::bit_cast<std::uintptr_t>(block) % (size % 64 == 0 ? 64 : 16), 0U);
      const auto next = live.lower_bound(block);
      ASSERT_TRUE(next == live.end() || block + usable <= next->first);
      ASSERT_TRUE(next == live.begin() || std::prev(next)->first + std::prev(next)->second <= block);
      std::memset(block, 0xff, usable);
      if (next != live.end() && random.below(2) == 0) {
        deallocate(next->first, next->second);
        live.erase(next);
      }
      live.emplace(block, usable);
    }
    for (const auto& [block, size] : live) deallocate(block, size);
    EXPECT_EQ(heap.used_bytes(), 0U);
    for (std::size_t chunk = heap.chunk_count(); chunk-- > 0;) heap.release(chunk);
    EXPECT_EQ(heap.resident_bytes(), 0U);
  });
}

TEST(Defragmenter, ReturnsTheMemoryOfKeysDeletedAtRandom) {
  with_fresh_heap([] {
    HeapNode node;
    Random random(2);
    for (int number = 0; number < 150000; ++number) node.set(number, 50 + random.below(300));
    for (int number = 0; number < 150000; ++number) {
      if (random.below(4) != 0) node.erase(number);
    }
    ASSERT_GT(heap.resident_bytes(), 3 * heap.used_bytes());
    const std::size_t used = heap.used_bytes();
    const std::size_t expiring = node.db.counts().expiring;
    node.settle();
    EXPECT_EQ(heap.used_bytes(), used);
    EXPECT_LT(heap.resident_bytes(), used + 2 * os::kHugePageBytes);
    node.expect_intact();

    node.db.begin(0, kHeapStart + 20);
    while (node.db.expire_step([](Slot) { return true; }) < 100ms) node.db.begin(0, kHeapStart + 20);
    EXPECT_EQ(node.db.expired_keys(), expiring);
  });
}

TEST(Defragmenter, KeepsEveryKeyWhileWritesGoOn) {
  with_fresh_heap([] {
    HeapNode node;
    Random random(3);
    for (int round = 0; round < 4000; ++round) {
      const std::size_t least = 20 + round / 500 % 3 * 400;
      for (int i = 0; i < 50; ++i) {
        const auto number = static_cast<int>(random.below(20000));
        random.below(3) == 0 ? node.erase(number)
                             : node.set(number, i == 0 ? 9000 : least + random.below(400));
      }
      node.defragmenter.step(node.now += 10ms);
    }
    EXPECT_GT(node.defragmenter.moved_items(), 5000U);
    node.expect_intact();
  });
}

TEST(Defragmenter, ComesToRestAmongBlocksThatCannotMove) {
  with_fresh_heap([] {
    HeapNode node;
    const std::string value(200, 'v');
    std::vector<Bytes> unknown;
    for (int number = 0; number < 80000; ++number) {
      node.set(number, value.size());
      if (number % 20 == 0) unknown.emplace_back(value);
      if (number % 20 == 0) Hash(node.db, "pinned").set({std::to_string(number), value});
    }
    for (int number = 0; number < 80000; ++number) {
      if (number % 2 == 0) node.erase(number);
    }
    const std::uint64_t digest = node.db.digest();
    node.settle();
    EXPECT_EQ(node.defragmenter.step(node.now), kNever);
    EXPECT_EQ(node.db.digest(), digest);
  });
}

}  // namespace
}  // namespace quorate::keyspace
