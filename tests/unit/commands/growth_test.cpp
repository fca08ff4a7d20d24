// Drives each type across the sizes at which its form changes, and takes it out by every way that there is.
#include <fmt/format.h>

#include "keyspace/hash/hashes.h"
#include "unit/commands/fixture.h"

namespace quorate::commands {
namespace {

using Step = replication::SnapshotCursor::Step;
using Words = std::vector<std::string>;

// In these, # is the element's number, and ? is that number padded to the size in use.
struct Growth {
  std::string name;
  Words insert, overwrite, erase;
};

class GrowthTest : public CommandTest, public ::testing::WithParamInterface<Growth> {
 protected:
  void change(Words words, std::size_t number, std::size_t size) {
    for (std::string& word : words) {
      if (word == "#") word = std::to_string(number);
      if (word == "?") word = fmt::format("{:x>{}}", number, size);
    }
    ASSERT_FALSE(run_args(words).starts_with('-')) << words[0];
    changes_ += last_entries;
  }

  static void load(replication::SnapshotCursor& cursor, keyspace::Keyspace& into) {
    for (Step step = Step::kMore; step != Step::kDone;) {
      std::string piece;
      step = cursor.next(piece, 4096);
      ASSERT_TRUE(into.apply(piece));
    }
  }

  void expect_every_exit_to_keep_it() {
    const std::uint64_t digest = db.digest();
    for (keyspace::Keyspace* source : {&db, &follower}) {
      copy_.clear();
      load(*source->snapshot(SlotSet(key_slot("k"), key_slot("k"))), copy_);
      ASSERT_EQ(copy_.digest(), digest) << "by a snapshot";
    }
    const auto dirty = copy_.forget(std::exchange(changes_, {}));
    load(*db.snapshot_of(dirty->names()), copy_);
    ASSERT_EQ(copy_.digest(), digest) << "by a repair";
    if (run("exists k") == "0") return;

    // These may give it another form, so they work beside it.
    ASSERT_EQ(run("copy k {k}copy"), "1");
    const std::string payload = reply_to({"dump", "k"}).text;
    ASSERT_EQ(run_args({"restore", "{k}restored", "0", payload}), "OK");
    for (const std::string other : {"{k}copy", "{k}restored"}) {
      run("rename k {k}aside");
      run_args({"rename", other, "k"});
      run("copy {k}aside {k}back");
      run("del {k}aside");
      copy_.clear();
      load(*db.snapshot_of(dirty->names()), copy_);
      ASSERT_EQ(copy_.digest(), digest) << "by way of " << other;
      run("rename {k}back k");
    }
    ASSERT_EQ(db.digest(), digest);
  }

  // Makes the change to each element, first in a transaction that is undone.
  void change_each(const Words& words, std::size_t count, std::size_t size) {
    const std::uint64_t digest = db.digest();
    run("multi");
    for (std::size_t number = 1; number <= count; ++number) change(words, number, size);
    run("eval 'while true do end' 0");
    ASSERT_THAT(run("exec"), ::testing::StartsWith("-EXECABORT"));
    ASSERT_EQ(db.digest(), digest) << "by an undo";
    for (std::size_t number = 1; number <= count; ++number) {
      change(words, number, size);
      if (number != count / 2 && number != count) continue;
      ASSERT_NO_FATAL_FAILURE(expect_every_exit_to_keep_it());
    }
  }

  keyspace::Keyspace copy_;
  std::string changes_;
};

TEST_P(GrowthTest, AValueSurvivesEveryExitAtEverySize) {
  clock_step = 400ms;
  const Growth& type = GetParam();
  for (const std::size_t count : {1, 128, 129}) {
    for (const auto& [before, after] :
         {std::pair(1, 64), {64, 65}, {1, 255}, {255, 1}, {254, 256}, {1, 9000}}) {
      SCOPED_TRACE(fmt::format("{} elements, from {} to {} bytes", count, before, after));
      ASSERT_NO_FATAL_FAILURE(change_each(type.insert, count, before));
      ASSERT_NO_FATAL_FAILURE(change_each(type.overwrite, count, after));
      ASSERT_NO_FATAL_FAILURE(change_each(type.erase, count, before));
      run("del k");
    }
  }
}

const Growth kTypes[] = {
    {"String", {"append", "k", "?"}, {"setrange", "k", "65000", "?"}, {"set", "k", "?"}},
    {"HashValues", {"hset", "k", "#", "?"}, {"hset", "k", "#", "?"}, {"hdel", "k", "#"}},
    {"HashNames", {"hset", "k", "?", "#"}, {"hset", "k", "?", "?"}, {"hdel", "k", "?"}},
    {"List", {"rpush", "k", "?", "?"}, {"lset", "k", "#", "?"}, {"lrem", "k", "0", "?"}},
    {"Set", {"sadd", "k", "?"}, {"sadd", "k", "?"}, {"srem", "k", "?"}},
    {"SortedSet", {"zadd", "k", "#", "?"}, {"zincrby", "k", "#", "?"}, {"zrem", "k", "?"}},
    {"Stream", {"xadd", "k", "#", "f", "?"}, {"xadd", "k", "*", "?", "?"}, {"xdel", "k", "#"}},
};

INSTANTIATE_TEST_SUITE_P(Types, GrowthTest, ::testing::ValuesIn(kTypes),
                         [](const auto& info) { return info.param.name; });

// Release 0.2.0 let overwrites take a small hash to twice its bound, and saved it so.
TEST(OldHashTest, ASavedHashThatOutgrewItsFormOpens) {
  std::string spelled(1, 60), entry;
  for (char name = 0; name < spelled[0]; ++name)
    spelled += std::string{1, name, '\xff'} + std::string(255, 'v');
  keyspace::EntryWriter writer(entry);
  ByteWriter operands = writer.add(0, "k", keyspace::kPutHash);
  operands.varint(keyspace::kNoDeadline);
  operands.string(spelled);
  writer.close();
  keyspace::Keyspace db;
  ASSERT_TRUE(db.apply(entry));
  EXPECT_EQ(keyspace::Hash(db, "k").size(), 60);
}

}  // namespace
}  // namespace quorate::commands
