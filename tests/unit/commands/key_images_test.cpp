// Real commands make a stream with images (L8), and its Overlay is laid over an older copy.
#include <fmt/format.h>

#include "replication/feed/marks.h"
#include "replication/overlay.h"
#include "unit/commands/fixture.h"

namespace quorate::commands {
namespace {

using keyspace::Keyspace;

void copy_into(Keyspace& copy, const std::unique_ptr<replication::SnapshotCursor>& cursor) {
  std::string entries;
  while (cursor->next(entries, SIZE_MAX) != replication::SnapshotCursor::Step::kDone) continue;
  ASSERT_TRUE(copy.apply(entries));
}

class Images : public CommandTest {
 protected:
  // The older copy lacks what runs from here on.
  void fall_behind() { copy_into(older_, db.snapshot(SlotSet::all())); }
  void begin_logging(const SlotSet& skipped = {}) {
    images_ = db.key_images(skipped);
    feed::append_mark(stream_, feed::Owed{{}, {}, true, skipped});
    pay();
  }
  void run_logged(std::string_view line) {
    run(line);
    std::string names;
    EXPECT_TRUE(images_->note(last_entries, names));
    const bool owes = images_->owes();
    if (owes) feed::append_mark(stream_, feed::Owed{Offset(stream_.size()), names});
    stream_ += last_entries;
    if (owes) pay();
  }
  void pay() {
    constexpr std::size_t kTinyStep = 200;
    do {
      std::string image;
      images_->describe(image, kTinyStep);
      feed::append_mark(stream_, feed::Image{image, !images_->owes()});
    } while (images_->owes());
  }
  void lay() {
    std::string entries;
    replication::Overlay({}, SlotSet::all()).take(stream_, entries);
    ASSERT_TRUE(older_.apply(entries));
  }

  Keyspace older_;
  std::unique_ptr<replication::KeyImages> images_;
  std::string stream_;
};

// The tail may end at any byte, and the slot is then as it was after some whole command.
TEST_F(Images, GiveEveryChangedKeyWholeWhereverTheTailEnds) {
  static constexpr std::array<std::string_view, 32> kCommands{
      "set {0} {2}",
      "append {0} {2}",
      "incr {0}",
      "setrange {0} 70000 {2}",
      "del {0}",
      "pexpire {0} {2}",
      "persist {0}",
      "rename {0} {1}",
      "copy {0} {1} replace",
      "rpush {0} {2} a b c",
      "lpop {0}",
      "linsert {0} before b {2}",
      "lset {0} 0 {2}",
      "lmove {0} {1} left right",
      "ltrim {0} 1 -1",
      "hset {0} {2} v",
      "hincrby {0} n {2}",
      "hpexpire {0} {2} fields 1 n",
      "hdel {0} n",
      "sadd {0} {2} a",
      "smove {0} {1} a",
      "sunionstore {0} {1}",
      "zadd {0} {2} {2}",
      "zpopmin {0}",
      "xadd {0} * f {2}",
      "xtrim {0} maxlen 2",
      "xgroup create {0} g 0",
      "xreadgroup group g c streams {0} >",
      "sort {0} alpha store {1}",
      "exists {0} {1}",
      "pfadd {0} {2}",
      "eval \"redis.call('rpush', KEYS[1], 'x') redis.call('incr', KEYS[2])\" 2 {0} {1}"};
  constexpr unsigned kKeys = 12;
  const Slot slot = key_slot("t");
  Random random(7);
  const auto name = [](std::uint64_t key) { return fmt::format("{{t}}{}", key); };
  const auto command = [&] {
    advance(1);
    return fmt::format(fmt::runtime(kCommands.at(random.below(kCommands.size()))), name(random.below(kKeys)),
                       name(random.below(kKeys)), 1 + random.below(300));
  };
  for (int round = 0; round < 300; ++round) {
    Keyspace older, expected;
    for (Keyspace* copy : {&older, &expected}) copy_into(*copy, db.snapshot(SlotSet::all()));
    for (int missed = 0; missed < 20; ++missed) run(command());
    stream_.clear();
    begin_logging();
    replication::Overlay overlay({}, SlotSet::all());
    for (int logged = 0; logged < 30; ++logged) {
      const std::size_t from = overlay.next().value;
      const std::string line = command();
      run_logged(line);
      const std::size_t cut = from + random.below(std::max<std::size_t>(stream_.size() - from, 1));
      std::string entries;
      overlay.take(std::string_view(stream_).substr(from, cut - from), entries);
      ASSERT_TRUE(older.apply(entries));
      ASSERT_EQ(older.digest(slot), expected.digest(slot)) << "half of " << line;

      const std::unique_ptr<replication::DirtyKeys> changed = expected.forget(last_entries);
      copy_into(expected, db.snapshot_of(changed->names()));
      entries.clear();
      overlay.take(std::string_view(stream_).substr(cut), entries);
      ASSERT_TRUE(older.apply(entries));
      ASSERT_EQ(older.digest(slot), expected.digest(slot)) << line;
    }
  }
}

TEST_F(Images, AreMadeOnceForAKeyAndNeverForOneThatIsWrittenWhole) {
  run("rpush list " + std::string(5000, 'x'));
  begin_logging();
  run_logged("rpush list a");
  const std::size_t size = stream_.size();
  EXPECT_GT(size, 5000);
  for (const char* line : {"rpush list b", "set s 1", "sadd fresh a", "sadd fresh b"}) {
    const std::size_t before = stream_.size();
    run_logged(line);
    EXPECT_EQ(stream_.size(), before + last_entries.size()) << line;
  }
}

TEST_F(Images, AFlushEmptiesSlotsThatOnlyTheOlderCopyHasKeysIn) {
  run("set deleted 1");
  run("set kept 1");
  fall_behind();
  run("del deleted");
  begin_logging();
  run_logged("flushall");
  lay();
  EXPECT_EQ(older_.counts().keys, 0);
}

TEST_F(Images, BringTheWholeLibrary) {
  const auto load = [&](std::string_view name) {
    const std::string code =
        fmt::format("#!lua name={0}\nredis.register_function('{0}', function() end)", name);
    ASSERT_EQ(reply_to({"function", "load", code}).text, name);
  };
  load("deleted");
  fall_behind();
  run("function delete deleted");
  load("missed");
  begin_logging();
  lay();
  EXPECT_EQ(older_.digest(kLibrarySlot), db.digest(kLibrarySlot));
}

TEST_F(Images, LeaveAStandbysSlotsAsTheOlderCopyHasThem) {
  run("rpush list a");
  fall_behind();
  const std::uint64_t before = older_.digest();
  begin_logging(SlotSet::all());
  for (const char* line : {"rpush list b", "set s 1", "script load 'return 1'"}) run_logged(line);
  lay();
  EXPECT_EQ(older_.digest(), before);
}

TEST_F(Images, AnOverlayTakesNothingFromAStreamWithoutThem) {
  run("set s 1");
  stream_ = last_entries;
  lay();
  EXPECT_EQ(older_.counts().keys, 0);
}

}  // namespace
}  // namespace quorate::commands
