// The contract of replication::SnapshotCursor, under random commands on values of every type and size.
#include <list>
#include <ranges>

#include "unit/commands/fixture.h"

namespace quorate::commands {
namespace {

using replication::SnapshotCursor;

// K is a key, and L another in its slot. M is a member, V a value, N a small number and B a large one.
// A word that starts with a star is repeated.
constexpr std::string_view kTemplates[] = {
    "set K V",
    "set K V px N",
    "append K V",
    "setrange K B V",
    "incr K",
    "setbit K B 1",
    "mset K V L V",
    "bitop xor K K L",
    "del K",
    "rename K L",
    "renamenx K L",
    "copy K L replace",
    "pexpire K N",
    "pexpire K B",
    "persist K",
    "sort K alpha store L",
    "hset K M V",
    "hset K *MV",
    "hdel K M",
    "hdel K *M",
    "hincrby K M N",
    "hpexpire K N fields 2 M M",
    "hpersist K fields 1 M",
    "hsetex K px N fields 1 M V",
    "hgetall K",
    "zadd K N M",
    "zadd K *NM",
    "zincrby K N M",
    "zrem K *M",
    "zpopmin K N",
    "zremrangebyrank K 1 N",
    "zunionstore K 2 K L",
    "sadd K M",
    "sadd K *M",
    "srem K *M",
    "spop K N",
    "smove K L M",
    "sinterstore K K L",
    "rpush K *V",
    "lpush K V",
    "lpop K N",
    "rpop K",
    "lset K N V",
    "linsert K before V M",
    "lrem K 2 V",
    "ltrim K 1 -2",
    "lmove K L left right",
    "xadd K * M V",
    "xadd K * *MV",
    "xadd K maxlen N * M V",
    "xtrim K maxlen N",
    "xgroup create K group 0 mkstream",
    "xreadgroup group group M count 3 streams K >",
    "xautoclaim K group M 0 0 count 2",
    "xgroup delconsumer K group M",
};

// A copy that loads a snapshot of `source` while following the stream.
class Loader {
 public:
  explicit Loader(keyspace::Keyspace& source, bool interleaved = false)
      : cursor_(interleaved ? source.interleaved_snapshot() : source.snapshot(SlotSet::all())) {}

  // A pinned piece has the stamp of the one before it, so the stream waits.
  void follow(std::string_view entries) {
    backlog_ += entries;
    if (step_ == SnapshotCursor::Step::kPinned) return;
    EXPECT_TRUE(copy.apply(std::exchange(backlog_, {})));
  }
  // Returns true after the last piece.
  bool load(std::size_t budget) {
    std::string piece;
    step_ = cursor_->next(piece, budget);
    EXPECT_TRUE(copy.apply(piece));
    follow("");
    return step_ == SnapshotCursor::Step::kDone;
  }

  keyspace::Keyspace copy;

 private:
  std::unique_ptr<SnapshotCursor> cursor_;
  SnapshotCursor::Step step_ = SnapshotCursor::Step::kMore;
  std::string backlog_;
};

class SnapshotTest : public CommandTest, public ::testing::WithParamInterface<int> {
 protected:
  std::string expand(char letter, char tag, std::string_view command) {
    const auto number = [&](std::uint64_t bound) { return std::to_string(random.below(bound)); };
    // Keys mostly keep to one type, so that values grow.
    const char family = random.chance(0.9) && command.size() > 3 ? command[0] : "hzsrlxa"[random.below(7)];
    switch (letter) {
      case 'K':
      case 'L':
        return std::string{'{', tag, '}', family == 'r' ? 'l' : family} + number(2);
      case 'M':
        return "member" + number(400);
      case 'V':
        return random.chance(0.002) ? std::string(70000, 'v') : number(20);
      case 'N':
        return std::to_string(1 + random.below(60));
      default:
        return number(100000);
    }
  }

  std::vector<std::string> random_command() {
    if (random.chance(0.0005)) return {"flushall"};
    const std::string_view line = kTemplates[random.below(std::size(kTemplates))];
    const char tag = "ab"[random.below(2)];
    std::vector<std::string> args;
    for (const auto range : std::views::split(line, ' ')) {
      const std::string_view word(range.begin(), range.end());
      const bool repeated = word.size() > 1 && word[0] == '*';
      if (!repeated && !std::isupper(word[0])) {
        args.emplace_back(word);
        continue;
      }
      for (std::uint64_t times = repeated ? 1 + random.below(200) : 1; times != 0; --times) {
        for (const char letter : word.substr(repeated)) args.push_back(expand(letter, tag, line));
      }
    }
    return args;
  }

  void write_something() {
    if (random.chance(0.03)) {
      advance(5);
      db.begin(0, now_ms());
      db.expire_step([](Slot) { return true; });
      last_entries = db.end();
      EXPECT_TRUE(follower.apply(last_entries));
    } else {
      run_args(random_command());
    }
    for (Loader& loader : loaders) loader.follow(last_entries);
    db.free_step();
    follower.free_step();
  }

  void load_copies_under_writes(bool interleaved);

  Random random{static_cast<std::uint64_t>(GetParam())};
  std::list<Loader> loaders;
};

void SnapshotTest::load_copies_under_writes(bool interleaved) {
  for (int finished = 0; finished < 40;) {
    if (loaders.size() < 3 && random.chance(0.05))
      loaders.emplace_back(random.chance(0.5) ? db : follower, interleaved);
    write_something();
    finished += loaders.remove_if([&](Loader& loader) {
      if (!loader.load(1 + random.below(random.chance(0.9) ? 1000 : 50000))) return false;
      EXPECT_EQ(loader.copy.digest(), db.digest());
      return true;
    });
    ASSERT_FALSE(HasFailure());
  }
}

TEST_P(SnapshotTest, CopiesLoadedUnderWritesEndUpIdentical) { load_copies_under_writes(false); }

TEST_P(SnapshotTest, SoDoThoseWhoseSlotsComeByTurns) { load_copies_under_writes(true); }

TEST_P(SnapshotTest, EndsWhileLargeValuesAreRenamedAndCopiedAtEveryStep) {
  const auto name = [&] { return "{a}" + std::to_string(random.below(2 + GetParam())); };
  for (int i = 0; i < 300; ++i) run_args({"set", "{a}small" + std::to_string(i), "value"});
  for (int i = 0; i < 2000; ++i)
    run_args({GetParam() % 4 == 3 ? "rpush" : "sadd", "{a}0", std::to_string(i)});
  for (const double copies : {0.0, 0.3, 1.0}) {
    Loader loader(GetParam() % 2 == 0 ? db : follower);
    for (int steps = 0; !loader.load(200); ++steps) {
      ASSERT_LT(steps, 20000);
      for (int i = 0; i < 3; ++i) {
        random.chance(copies) ? run_args({"copy", name(), name(), "replace"})
                              : run_args({"rename", name(), name()});
        loader.follow(last_entries);
      }
    }
    EXPECT_EQ(loader.copy.digest(), db.digest());
  }
}

TEST_F(CommandTest, ApplyingCopiesNeedsNoMoreMemoryThanRunningThem) {
  for (int i = 0; i < 2000; ++i) run_args({"hset", "{a}from", std::to_string(i), "value"});
  run("copy {a}from {a}to");
  std::string stream;
  for (int i = 0; i < 100; ++i) stream += last_entries;
  const std::size_t before = db.used_bytes();
  ASSERT_TRUE(follower.apply(stream));
  EXPECT_LT(db.used_bytes(), 2 * before);
}

TEST_F(CommandTest, AStringThatGrowsInOneLeapIsNotDoubled) {
  const std::size_t before = db.used_bytes();
  run("setbit bits 100000000 1");
  EXPECT_LT(db.used_bytes() - before, 2 * 16'000'000U);  // The follower has one too.
}

// `db` plays both primaries in turn, and goes back between them to where they part.
TEST_P(SnapshotTest, ACopyThatAppliedDroppedWritesIsRepairedUnderLoad) {
  const auto load = [](keyspace::Keyspace& from, keyspace::Keyspace& into) {
    std::string all;
    for (auto cursor = from.snapshot(SlotSet::all());
         cursor->next(all, SIZE_MAX) != SnapshotCursor::Step::kDone;)
      continue;
    into.clear();
    ASSERT_TRUE(into.apply(all));
  };
  int repaired = 0;
  for (int trial = 0; trial < 40; ++trial) {
    for (int i = 0; i < 100; ++i) write_something();
    keyspace::Keyspace shared;
    keyspace::Keyspace deposed;
    load(db, shared);
    std::string tail;
    for (std::uint64_t i = random.below(12); i > 0; --i) write_something(), tail += last_entries;
    load(db, deposed);
    load(shared, db);
    load(shared, follower);

    const std::unique_ptr<replication::DirtyKeys> dirty = deposed.forget(tail);
    if (!dirty) continue;
    std::string stream;
    const auto write = [&](std::uint64_t most) {
      for (std::uint64_t i = random.below(most); i > 0; --i) write_something(), stream += last_entries;
    };
    write(100);
    for (bool covered = false; !covered;) {
      ASSERT_TRUE(deposed.apply(std::exchange(stream, {})));
      const std::string names = dirty->names();
      write(20);
      const std::unique_ptr<SnapshotCursor> cursor = db.snapshot_of(names);
      ASSERT_TRUE(deposed.apply(std::exchange(stream, {})));
      covered = dirty->names() == names;
      for (auto step = SnapshotCursor::Step::kMore; step != SnapshotCursor::Step::kDone;) {
        ASSERT_TRUE(step == SnapshotCursor::Step::kPinned || deposed.apply(std::exchange(stream, {})));
        std::string piece;
        step = cursor->next(piece, 500);
        ASSERT_TRUE(deposed.apply(piece));
        write(4);
      }
    }
    ASSERT_TRUE(deposed.apply(stream));
    ASSERT_EQ(deposed.digest(), db.digest());
    ++repaired;
  }
  EXPECT_GT(repaired, 30);
}

TEST_F(CommandTest, AFlushCannotBeRepaired) {
  run("set k v");
  run("flushall");
  EXPECT_EQ(db.forget(last_entries), nullptr);
}

TEST_P(SnapshotTest, DumpAndRestoreKeepEveryValue) {
  for (int i = 0; i < 2000; ++i) write_something();
  for (const resp::Reply& key : reply_to({"keys", "*"}).elements) {
    const std::string payload = reply_to({"dump", key.text}).text;
    const std::int64_t deadline = reply_to({"pexpiretime", key.text}).integer;
    if (deadline == -2 || deadline == now_ms()) continue;
    const std::uint64_t before = db.digest();
    EXPECT_EQ(run_args({"restore", key.text, std::to_string(std::max<std::int64_t>(deadline, 0)), payload,
                        "absttl", "replace"}),
              "OK");
    EXPECT_EQ(db.digest(), before) << key.text;
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, SnapshotTest, ::testing::Range(0, 8));

TEST_F(CommandTest, PiecesOfHugeValuesKeepToTheBudget) {
  run("setrange string 3000000 x");
  for (int i = 0; i < 20000; ++i) run_args({"hset", "hash", std::to_string(i), "value"});
  for (int i = 0; i < 300; ++i) run_args({"set", "{a}" + std::to_string(i), std::string(3000, 'x')});
  const std::unique_ptr<SnapshotCursor> cursor = db.snapshot(SlotSet::all());
  keyspace::Keyspace copy;
  for (bool done = false; !done;) {
    std::string piece;
    done = cursor->next(piece, 16384) == SnapshotCursor::Step::kDone;
    ASSERT_LT(piece.size(), 20000U);
    ASSERT_TRUE(copy.apply(piece));
  }
  EXPECT_EQ(copy.digest(), db.digest());
}

}  // namespace
}  // namespace quorate::commands
