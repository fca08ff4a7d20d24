#include <fmt/core.h>

#include "keyspace/heap/defragmenter.h"
#include "unit/commands/fixture.h"

namespace quorate::commands {
namespace {

// In each command, {0} is the key, {1} a number that grows, and {2} a value.
struct MovedType {
  std::string_view name, add, remove;
};

class Defragmenting : public CommandTest, public ::testing::WithParamInterface<MovedType> {
 protected:
  using Step = replication::SnapshotCursor::Step;
  static constexpr int kMembers = 24000;

  // Half of the members go to one key, and the others to keys of many sizes.
  void change(std::string_view command, int number) {
    const int key = number % 2 == 0 ? 0 : 1 + number % (number % 3 == 0 ? 31 : 2999);
    const std::string value =
        std::to_string(number) + std::string(number * 37 % (key % 5 == 1 ? 40 : 400), 'v');
    ASSERT_THAT(run(fmt::format(fmt::runtime(command), key, number, value)),
                ::testing::Not(::testing::StartsWith("-")));
  }
  void fill_and_thin() {
    for (int number = 1; number <= kMembers; ++number) {
      change(GetParam().add, number);
      // Blocks of every size, which leave gaps whatever the type's own are.
      gaps_.emplace_back(random_.below(std::size_t{16} << random_.below(10)), 'g');
    }
    for (int number = 1; number <= kMembers; ++number) {
      if (random_.below(4) != 0) change(GetParam().remove, number);
    }
    gaps_.clear();
  }
  bool step() { return defragmenter_.step(now_ += 1s) != kNever; }

  Random random_{5};
  std::vector<keyspace::Bytes> gaps_;
  Instant now_{};
  keyspace::Defragmenter defragmenter_{db.store()};
};

TEST_P(Defragmenting, ReturnsTheMemoryOfRemovedMembers) {
  fill_and_thin();
  std::string all;
  for (auto cursor = db.snapshot(SlotSet::all()); cursor->next(all, SIZE_MAX) != Step::kDone;) continue;
  follower.clear();  // It shares the heap.
  while (follower.free_cleared()) continue;
  const std::size_t wasted = keyspace::heap.wasted_bytes();
  while (step()) continue;
  EXPECT_LT(keyspace::heap.wasted_bytes(), wasted / 2);
  ASSERT_TRUE(follower.apply(all));
  EXPECT_EQ(follower.digest(), db.digest());
}

TEST_P(Defragmenting, LeavesASnapshotRightWhileWritesGoOn) {
  fill_and_thin();
  keyspace::Keyspace reader;
  const auto cursor = db.snapshot(SlotSet::all());
  bool done = false;
  for (int turn = 1; !done; ++turn) {
    std::string piece;
    done = cursor->next(piece, 1000) == Step::kDone;
    ASSERT_TRUE(reader.apply(piece));
    if (db.store().is_being_read(db.peek(key_slot("0"), "0")->object())) {
      for (int steps = 0; steps < 50; ++steps) step();
    }
    if (turn % 8 != 0) continue;
    change(GetParam().add, kMembers + turn / 8);
    ASSERT_TRUE(reader.apply(last_entries));
    change(GetParam().remove, 1 + static_cast<int>(random_.below(kMembers)));
    ASSERT_TRUE(reader.apply(last_entries));
  }
  EXPECT_GT(defragmenter_.moved_items(), 100U);
  EXPECT_EQ(reader.digest(), db.digest());
}

INSTANTIATE_TEST_SUITE_P(, Defragmenting,
                         ::testing::Values(MovedType{"Hash", "hset {0} {1} {2}", "hdel {0} {1}"},
                                           MovedType{"ExpiringHash", "hsetex {0} ex {1} fields 1 {1} {2}",
                                                     "hdel {0} {1}"},
                                           MovedType{"Set", "sadd {0} {2}", "srem {0} {2}"},
                                           MovedType{"SortedSet", "zadd {0} {1} {2}", "zrem {0} {2}"},
                                           MovedType{"OrderedSortedSet", "zadd {0} 1 {2}", "zpopmin {0}"},
                                           MovedType{"List", "rpush {0} {2}", "lpop {0}"},
                                           MovedType{"Stream", "xadd {0} 0-{1} v {2}", "xdel {0} 0-{1}"}),
                         [](const auto& info) { return std::string(info.param.name); });

}  // namespace
}  // namespace quorate::commands
