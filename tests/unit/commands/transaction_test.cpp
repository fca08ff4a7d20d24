#include "base/entry.h"
#include "commands/parts.h"
#include "commands/watch_versions.h"
#include "keyspace/strings.h"
#include "unit/commands/fixture.h"

namespace quorate::commands {
namespace {

using ::testing::StartsWith;

class TransactionTest : public CommandTest {
 protected:
  std::string transact(std::initializer_list<std::string_view> lines) {
    run("multi");
    for (const std::string_view line : lines) run(line);
    return run("exec");
  }
  static SlotSet slot_of(std::string_view key) { return {key_slot(key), key_slot(key)}; }
};

TEST_F(TransactionTest, IsOneEntryAndNeedsWhatItsCommandsNeed) {
  EXPECT_EQ(transact({"set {a}1 x", "incr {a}1", "incr {a}2"}),
            "[OK, -ERR value is not an integer or out of range, 1]");
  EXPECT_EQ(entry_size(last_entries.data()), last_entries.size());
  EXPECT_EQ(last_need.access, Access::kWrite);
  EXPECT_EQ(last_need.slot, key_slot("a"));
  EXPECT_TRUE(last_wrote);
  transact({"get a"});
  EXPECT_EQ(last_need.access, Access::kRead);
  transact({"ping"});
  EXPECT_EQ(last_need.access, Access::kNone);
}

TEST_F(TransactionTest, AnyRefusalLeavesNoEffect) {
  EXPECT_THAT(transact({"set a 1", "nonsense"}), StartsWith("-EXECABORT"));
  EXPECT_THAT(transact({"set a 1", "set b 1"}), StartsWith("-CROSSSLOT"));
  run("multi");
  run("set a 1");
  memory_full = true;
  EXPECT_THAT(run("exec"), StartsWith("-EXECABORT Transaction discarded because of: OOM"));
  memory_full = false;
  executor.options().max_transaction_bytes = 30;
  EXPECT_THAT(transact({"set a 12345678901234567890", "set a 2"}), StartsWith("-EXECABORT"));
  run("multi");
  run("set a 1");
  serve(Tenure(), {});
  EXPECT_EQ(run("exec"), "-MOVED");
  serve(Tenure(2), SlotSet::all());
  EXPECT_EQ(run("exec"), "-ERR EXEC without MULTI");
  EXPECT_EQ(run("dbsize"), "0");
}

TEST_F(TransactionTest, AWatchFailsWheneverItsKeyMayHaveChanged) {
  const std::vector<std::function<void()>> events = {
      [&] { client().run("set w 2"); },
      [&] { client().run("flushall"); },
      [&] { advance(101); },
      [&] { serve(Tenure(2), SlotSet::all()); },
      [&] {
        serve(Tenure(2), SlotSet::all() - slot_of("w"));
        serve(Tenure(2), SlotSet::all());
      },
      [&] { stopped = slot_of("w"); },
  };
  for (const auto& event : events) {
    run("set w 1 px 100");
    run("watch w");
    event();
    EXPECT_EQ(transact({"set other 1"}), "nil") << &event - events.data();
  }
}

TEST_F(TransactionTest, AWatchSurvivesWhatDoesNotChangeItsKey) {
  run("set w 1 px 1");
  advance(5);
  run("watch w");
  client().run("del w");
  client().run("flushall");
  serve(Tenure(1), SlotSet::all() - slot_of("other"));
  EXPECT_EQ(transact({"set w 2"}), "[OK]");
  EXPECT_EQ(executor.counts().watched_keys, 0);
}

class VersionTest : public TransactionTest {
 protected:
  // No connection watches afterwards, and time passes, as between a gateway's WATCH and its EXEC.
  std::string take_version() {
    const resp::Reply version = link_.reply_to({"gateway", "watch", "w"});
    advance(1);
    return version.text;
  }
  bool holds(const std::string& version) {
    link_.run("multi");
    link_.run("set other 1");
    EXPECT_EQ(link_.run_args({"gateway", "since", version, "w"}), "OK");
    return link_.run("exec") == "[OK]";
  }

 private:
  Client& link_ = client();
};

TEST_F(VersionTest, FailsWheneverItsKeyMayHaveChanged) {
  const std::vector<std::function<void()>> events = {
      [&] { run("set w 2"); },
      [&] { run("set w 2"), take_version(); },
      [&] { run("flushall"); },
      [&] { advance(101); },
      [&] { serve(Tenure(2), SlotSet::all()); },
      [&] {
        serve(Tenure(2), SlotSet::all() - slot_of("w"));
        serve(Tenure(2), SlotSet::all());
      },
      [&] { stopped = slot_of("w"); },
  };
  for (const auto& event : events) {
    run("set w 1 px 100");
    const std::string version = take_version();
    EXPECT_TRUE(holds(version));
    advance(1);
    event();
    EXPECT_FALSE(holds(version)) << &event - events.data();
  }
}

TEST_F(VersionTest, SurvivesARequestThatIsUndoneButNoExpiryInIt) {
  executor.options().max_reply_bytes = 500;
  run("set {w}long " + std::string(1000, 'x'));
  const auto undo_a_write = [&] {
    EXPECT_TRUE(transact({"incr w", "get {w}long"}).starts_with("-EXECABORT"));
  };
  run("set w 1 px 100");
  const std::string version = take_version();
  undo_a_write();
  EXPECT_TRUE(holds(version));
  advance(101);
  undo_a_write();
  EXPECT_FALSE(holds(version));
}

TEST_F(VersionTest, CountsOnlyInTheRunThatGaveIt) {
  std::string version = take_version();
  take_version();
  EXPECT_TRUE(holds(version));
  EXPECT_FALSE(holds(version.substr(1)));
  version[0] ^= 1;
  EXPECT_FALSE(holds(version));
}

// The parameter says whether the watches are a gateway's.
class StandbyWatchTest : public CommandTest, public ::testing::WithParamInterface<bool> {
 protected:
  using Watch = std::function<bool()>;  // Runs a transaction, and returns whether the watch held.

  void SetUp() override {
    run("set text 1 px 100");
    run("hsetex hash px 100 fields 1 due 1");
    keyspace::Pairings pairings;
    pairings.change(SlotSet::all(),
                    [](keyspace::Pairing& slot) { slot.role = keyspace::Pairing::Role::kStandby; });
    std::string entries;
    keyspace::describe(pairings, entries);
    ASSERT_TRUE(db.apply(entries) && follower.apply(entries) && db.is_passive());
  }
  Client& reader() {
    Client& made = client();
    made.stale_reads = true;
    return made;
  }
  Watch watch(const std::string& key) {
    Client& own = reader();
    const std::string version =
        own.reply_to(GetParam() ? Words{"gateway", "watch", key} : Words{"watch", key}).text;
    advance(1);
    return [&own, key, version] {
      own.run("multi");
      own.run_args({"exists", key});
      if (GetParam()) own.run_args({"gateway", "since", version, key});
      return own.run("exec") != "nil";
    };
  }

 private:
  using Words = std::vector<std::string>;
};

TEST_P(StandbyWatchTest, AnExpiryFailsOnlyTheWatchesFromBeforeIt) {
  const std::array early{watch("text"), watch("text"), watch("hash"), watch("hash")};
  advance(101);
  EXPECT_FALSE(early[0]());
  EXPECT_FALSE(early[2]());
  const std::array late{watch("text"), watch("text"), watch("hash"), watch("hash")};
  for (const char* key : {"text", "hash"}) EXPECT_EQ(reader().run_args({"exists", key}), "0");
  EXPECT_FALSE(early[1]());
  EXPECT_FALSE(early[3]());
  for (const Watch& holds : late) EXPECT_TRUE(holds());
  EXPECT_EQ(db.counts().keys, 2);
}

TEST_P(StandbyWatchTest, AWriteOfTheSourceFailsAWatchOfAnExpiredKey) {
  advance(101);
  const Watch holds = watch("text");
  keyspace::Keyspace source;
  source.begin(key_slot("text"), 0);
  keyspace::set_string(source, "text", "1");
  const std::string entries(source.end());
  ASSERT_TRUE(db.apply(entries) && follower.apply(entries));
  executor.parts().entries_applied(entries);
  EXPECT_FALSE(holds());
}

INSTANTIATE_TEST_SUITE_P(ByVersion, StandbyWatchTest, ::testing::Bool());

TEST(WatchVersions, ForgetOldKeysAndStayBounded) {
  WatchVersions versions(1);
  versions.watch(0, "w", Instant());
  const std::string version = versions.version();
  versions.age(Instant() + WatchVersions::kLife);
  EXPECT_TRUE(versions.unchanged_since(version, "w"));
  versions.age(Instant() + 2 * WatchVersions::kLife);
  EXPECT_FALSE(versions.unchanged_since(version, "w"));
  for (int i = 0; i < 100; ++i) versions.watch(0, std::string(1 << 20, 'k') + std::to_string(i), Instant());
  EXPECT_LE(versions.size() << 20, 2 * WatchVersions::kBytes);
}

TEST_F(TransactionTest, ARefusedWatchLeavesLaterTransactionsAlone) {
  serve(Tenure(1), SlotSet::all() - slot_of("w"));
  EXPECT_EQ(run("watch w"), "-MOVED");
  serve(Tenure(1), SlotSet::all());
  EXPECT_EQ(transact({"set w 1"}), "[OK]");
}

}  // namespace
}  // namespace quorate::commands
