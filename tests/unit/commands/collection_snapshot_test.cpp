// Snapshots of lists, sets, sorted sets and streams, taken while commands change them.
#include <fmt/format.h>

#include "base/entry.h"
#include "unit/commands/fixture.h"

namespace quorate::commands {
namespace {

using Step = replication::SnapshotCursor::Step;

// In these, # is a number, and @ and & are one of a few keys and one of a few names.
struct Workload {
  std::string name;
  std::vector<std::string> filling;
  std::vector<std::string> changing;
};

class CollectionSnapshotTest : public CommandTest, public ::testing::WithParamInterface<Workload> {
 protected:
  // Returns the entries that the command recorded.
  std::string run_one_of(const std::vector<std::string>& patterns) {
    std::string line;
    const bool rare = random_.chance(0.004);
    for (const char c : rare ? kWholeKeys[random_.below(3)] : patterns[random_.below(patterns.size())]) {
      line += c == '#'   ? std::to_string(random_.below(600))
              : c == '@' ? fmt::format("{{k}}{}", random_.below(2))
              : c == '&' ? std::to_string(random_.below(3))
                         : std::string(1, c);
    }
    run(line);
    return last_entries;
  }

  void fill() {
    run("flushall");
    for (int i = 0; i < 1200; ++i) run_one_of(GetParam().filling);
  }

  inline static const std::string kWholeKeys[] = {"del @", "rename @ @", "copy @ @ replace"};
  Random random_{1};
};

TEST_P(CollectionSnapshotTest, ACopyEndsUpEqual) {
  for (int round = 0; round < 15; ++round) {
    fill();
    keyspace::Keyspace copy;
    const auto cursor = db.snapshot(SlotSet(key_slot("k"), key_slot("k")));
    std::string waiting;
    for (Step step = Step::kMore; step != Step::kDone;) {
      if (step != Step::kPinned) {
        ASSERT_TRUE(copy.apply(std::exchange(waiting, {})));
      }
      std::string piece;
      step = cursor->next(piece, 200);
      ASSERT_LT(piece.size(), 2000u);
      ASSERT_TRUE(copy.apply(piece));
      for (auto writes = random_.below(6); writes > 0; --writes) waiting += run_one_of(GetParam().changing);
      advance(1);
    }
    ASSERT_TRUE(copy.apply(waiting));
    ASSERT_EQ(copy.digest(), db.digest()) << "round " << round;
  }
}

TEST_P(CollectionSnapshotTest, DamagedEffectsLeaveAUsableKeyspace) {
  fill();
  keyspace::Keyspace copy;
  int refused = 0;
  for (int i = 0; i < 5000; ++i) {
    std::string entry = run_one_of(GetParam().changing);
    if (entry.empty()) continue;
    entry[kEntryHeaderSize + random_.below(entry.size() - kEntryHeaderSize)] ^= 1 << random_.below(8);
    refused += !copy.apply(entry);
  }
  EXPECT_GT(refused, 100);
  EXPECT_NE(copy.digest(), 0u);
}

TEST_P(CollectionSnapshotTest, ALargeValueIsFreedInSteps) {
  for (int i = 0; i < 3000; ++i) {
    const std::string number = std::to_string(i);
    const std::string large = number + std::string(4000, 'x');
    const std::map<std::string, std::vector<std::string>> kAdd = {{"List", {"rpush", "k", large}},
                                                                  {"Set", {"sadd", "k", large}},
                                                                  {"SortedSet", {"zadd", "k", number, large}},
                                                                  {"Stream", {"xadd", "k", "*", "f", large}}};
    run_args(kAdd.at(GetParam().name));
  }
  const std::size_t full = db.used_bytes();
  EXPECT_EQ(run("del k"), "1");
  EXPECT_TRUE(db.free_step());
  while (db.free_step() | follower.free_step()) continue;
  EXPECT_LT(db.used_bytes(), full - 2 * 3000 * 4000);
}

class ListSnapshotTest : public CommandTest {
 protected:
  void SetUp() override {
    for (int i = 0; i < 4000; ++i) run_args({"rpush", "q", fmt::format("{:200}", i % 7 == 0 ? 0 : i)});
  }

  // Takes a snapshot, with `change` called after each piece. No piece may hold the stream up.
  void copy_during(const std::function<void()>& change) {
    const auto cursor = db.snapshot(SlotSet::all());
    copy_.clear();
    for (int pieces = 0;; ++pieces) {
      std::string piece;
      const Step step = cursor->next(piece, 4000);
      ASSERT_TRUE(copy_.apply(piece));
      if (step == Step::kDone) break;
      if (step == Step::kPinned && may_pin_) continue;
      ASSERT_EQ(step, Step::kMore);
      ASSERT_LT(pieces, 2000);
      change();
    }
    ASSERT_EQ(copy_.digest(), db.digest());
  }
  void write(const std::vector<std::string>& args) {
    run_args(args);
    ASSERT_TRUE(copy_.apply(last_entries));
  }

  keyspace::Keyspace copy_;
  bool may_pin_ = false;
};

TEST_F(ListSnapshotTest, ABusyQueueHoldsUpNoStreamAndKeepsNoOldElements) {
  const std::size_t both_copies = db.used_bytes();
  std::size_t most = 0;
  copy_during([&] {
    for (int i = 0; i < 50; ++i) write({"lmove", "q", "q", "right", "left"});
    most = std::max(most, db.used_bytes());
  });
  EXPECT_LT(most, both_copies * 1.6);
}

TEST_F(ListSnapshotTest, ItEndsThoughTheListGrowsFasterThanItsPieces) {
  for (const char* push : {"rpush", "lpush"})
    copy_during([&] { write({push, "q", std::string(5000, 'x')}); });
}

TEST_F(ListSnapshotTest, ChangesReachThePartThatWasSentUnlessTheyAreUndone) {
  may_pin_ = true;  // A key whose expiry is undone again and again is described in the last step.
  Random random(1);
  clock_step = 400ms;
  const std::string common = fmt::format("{:200}", 0);
  for (int round = 0; round < 5; ++round) {
    copy_during([&] {
      const std::string index = std::to_string(random.below(3000));
      const std::vector<std::string> changes[] = {
          {"lset", "q", index, index},   {"linsert", "q", "after", fmt::format("{:>200}", index), common},
          {"lrem", "q", "1", common},    {"lrem", "q", "-2", common},
          {"ltrim", "q", "2", "-3"},     {"lpush", "q", common, index},
          {"rpush", "q", index, common}, {"expire", "q", "9" + index + "0"}};
      const bool undone = random.chance(0.3);
      const std::size_t kinds = std::size(changes) - (undone && round > 0);
      if (undone) write({"multi"});
      for (int i = 0; i < 3; ++i) write(changes[random.below(kinds)]);
      if (!undone) return;
      write({"eval", "while true do end", "0"});
      write({"exec"});
    });
  }
}

TEST_F(ListSnapshotTest, AListThatGoesOrIsRenamedLeavesNothingBehind) {
  for (const std::vector<std::string>& change :
       {std::vector<std::string>{"rename", "q", "{q}2"}, {"copy", "{q}2", "q"}, {"del", "{q}2", "q"}}) {
    int pieces = 0;
    copy_during([&] { ++pieces == 9 ? write(change) : void(); });
  }
}

TEST_F(ListSnapshotTest, AShortListMayChangeBetweenItsHeaderAndItsElements) {
  run("del q");
  for (int i = 0; i < 20; ++i) run(fmt::format("rpush {} 1 2 3 4 5", i));
  for (std::size_t budget = 1; budget < 400; ++budget) {
    const auto cursor = db.snapshot(SlotSet::all());
    copy_.clear();
    for (Step step = Step::kMore; step != Step::kDone;) {
      std::string piece;
      step = cursor->next(piece, budget);
      ASSERT_TRUE(copy_.apply(piece));
      for (int i = 0; i < 20; ++i) write({"lmove", std::to_string(i), std::to_string(i), "left", "right"});
    }
    ASSERT_EQ(copy_.digest(), db.digest()) << "pieces of " << budget;
  }
}

using SharedNamesTest = CommandTest;

TEST_F(SharedNamesTest, ASnapshotLessItsRepeatedNamesIsNoLargerThanTheData) {
  const std::size_t empty = db.used_bytes();
  const std::string name(30, 'n'), group(500, 'g');
  for (int i = 0; i < 2000; ++i) {
    run(fmt::format("xadd s * {0}1{0} 1 {0}2{0} 2 {0}3{0} 3", name));
    run(fmt::format("hset h{1} {0}1 1 {0}2 2 {0}3 3 {0}4 4 {0}5 5 {0}6 6", name, i));
  }
  run(fmt::format("xgroup create s {} 0", group));
  run(fmt::format("xreadgroup group {} c streams s >", group));
  const std::uint64_t before = db.repeated_bytes();
  std::string pieces;
  for (const auto cursor = db.snapshot(SlotSet::all()); cursor->next(pieces, 64 << 10) != Step::kDone;)
    continue;
  const std::uint64_t repeated = db.repeated_bytes() - before;
  ASSERT_LT(repeated, pieces.size());
  EXPECT_LT(pieces.size() - repeated, db.used_bytes() - empty);
}

// As the target of a move does.
TEST_F(ListSnapshotTest, AReaderMayTakeASnapshotOfItsOwnMeanwhile) {
  run("rename q {q}jobs");
  for (const int begin_at : {1, 5, 50, 150}) {
    keyspace::Keyspace second;
    std::unique_ptr<replication::SnapshotCursor> onward;
    Step onward_step = Step::kMore;
    const auto pass_on = [&] {
      std::string piece;
      onward_step = onward->next(piece, 20'000);
      ASSERT_TRUE(second.apply(piece));
    };
    const auto cursor = db.snapshot(SlotSet::all());
    copy_.clear();
    int pieces = 0;
    for (Step step = Step::kMore; step != Step::kDone;) {
      std::string entries;
      step = cursor->next(entries, 4000);
      run_args({"rpush", "{q}jobs", std::string(1000, 'x')});
      entries += last_entries;
      ASSERT_TRUE(copy_.apply(entries) && (!onward || second.apply(entries)));
      if (++pieces == begin_at) onward = copy_.snapshot(SlotSet::all());
      if (onward && onward_step != Step::kDone) pass_on();
    }
    while (onward_step != Step::kDone) pass_on();
    EXPECT_EQ(second.digest(), db.digest()) << "begun at piece " << begin_at;
  }
}

const Workload kWorkloads[] = {
    {"List",
     {"rpush @ element-of-some-length-#"},
     {"lpush @ # #", "rpush @ &", "lpop @", "rpop @ &", "lset @ # &", "linsert @ after & #", "lrem @ -& &",
      "ltrim @ & -2", "lmove @ @ left right"}},
    {"Set", {"sadd @ #"}, {"sadd @ # #", "srem @ #", "spop @ &", "smove @ @ #"}},
    {"SortedSet",
     {"zadd @ # #"},
     {"zadd @ # # # #", "zincrby @ & #", "zrem @ #", "zpopmin @ &", "zremrangebyrank @ 10& 10&",
      "geoadd @ & & #"}},
    {"Stream",
     {"xadd @ * f #", "xadd @ * f #", "xadd @ * g # h #", "xgroup create @ g& 0",
      "xreadgroup group g& c& count 1 streams @ >"},
     {"xadd @ * f #", "xadd @ maxlen 3&& * f #", "xdel @ 1800000000000-#",
      "xreadgroup group g& c& count 2 streams @ >", "xreadgroup group g& c& count 2 streams @ 0",
      "xack @ g& 1800000000000-&&", "xautoclaim @ g& c& 5 0 count 2",
      "xclaim @ g& c& 0 1800000000000-# force", "xgroup delconsumer @ g& c&&", "xgroup destroy @ g&&&",
      "xgroup create @ g&&& 0 mkstream", "xgroup delconsumer @ g& c&", "xgroup setid @ g& 1800000000000-#"}},
};

INSTANTIATE_TEST_SUITE_P(Types, CollectionSnapshotTest, ::testing::ValuesIn(kWorkloads),
                         [](const auto& info) { return info.param.name; });

}  // namespace
}  // namespace quorate::commands
