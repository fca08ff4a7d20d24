// A request that the server stops leaves nothing behind.
#include <fmt/format.h>

#include "unit/commands/fixture.h"

namespace quorate::commands {
namespace {

using ::testing::HasSubstr;
using ::testing::StartsWith;

// Each @ is a key, each # a small number and each ? a value of some size.
constexpr std::string_view kChanges[] = {
    "set @ ?",
    "set @ ? px 900#",
    "append @ ?",
    "setrange @ 7000# ?",
    "setbit @ # 1",
    "incr @",
    "pfadd @ # ? #",
    "del @",
    "pexpire @ 90#",
    "persist @",
    "rename @ @",
    "copy @ @ replace",
    "hset @ f# ? f# ?",
    "hdel @ f# f#",
    "hpexpire @ 5# fields 2 f# f#",
    "hpersist @ fields 1 f#",
    "sadd @ m# ?",
    "srem @ m#",
    "spop @ 2",
    "sunionstore @ @ @",
    "zadd @ # m# # ?",
    "zrem @ m#",
    "zpopmin @ 2",
    "zremrangebyscore @ # #",
    "rpush @ e# ? e# e#",
    "lpush @ e# ?",
    "lpop @ 2",
    "rpop @ 2",
    "lrem @ 2 e#",
    "lrem @ -2 e#",
    "lset @ 1 ?",
    "linsert @ before e# ?",
    "ltrim @ 1 -2",
    "lmove @ @ left right",
    "xadd @ * f ?",
    "xadd @ maxlen # * f #",
    "xgroup create @ g# 0 mkstream",
    "xgroup destroy @ g#",
    "xgroup setid @ g# 0",
    "xgroup delconsumer @ g# c#",
    "xreadgroup group g# c# count 2 streams @ >",
    "xautoclaim @ g# c# 0 0",
    "xack @ g# 1800000000000-#",
    "xdel @ 1800000000000-#",
};

class UndoTest : public CommandTest {
 protected:
  // Mostly on a key of the command's own type.
  std::string some_change() {
    if (random_.below(300) == 0) return "flushall";
    const std::string_view pattern = kChanges[random_.below(std::size(kChanges))];
    std::string line;
    for (const char c : pattern) {
      if (c == '@') {
        line +=
            fmt::format("{{t}}{}", random_.below(8) == 0 ? "shzlxr"[random_.below(6)] : family_of(pattern));
      } else if (c == '#') {
        line += std::to_string(random_.below(3));
      } else if (c == '?') {
        line += std::string(1 + random_.below(random_.below(4) == 0 ? 5000 : 9), 'v');
      } else {
        line += c;
      }
    }
    return line;
  }

  void expect_stopped_without_trace(const std::vector<std::string>& changes) {
    const std::uint64_t digest = db.digest();
    run("multi");
    for (const std::string& change : changes) run(change);
    run("eval 'while true do end' 0");
    ASSERT_THAT(run("exec"),
                StartsWith("-EXECABORT Transaction discarded because of: The script was stopped"));
    ASSERT_EQ(db.digest(), digest) << fmt::format("{:.40}", fmt::join(changes, "\n"));
    ASSERT_EQ(last_entries, "");
    ASSERT_FALSE(last_wrote);
  }

  Random random_{7};

 private:
  static char family_of(std::string_view pattern) {
    if (pattern.starts_with("rp")) return 'l';
    if (pattern.starts_with("set")) return 'r';
    return std::string_view("shzlx").find(pattern[0]) != std::string_view::npos ? pattern[0] : 'r';
  }
};

TEST_F(UndoTest, EveryKindOfChangeIsTakenBackAndOpenSnapshotsStayRight) {
  clock_step = 400ms;
  for (int round = 0; round < 150; ++round) {
    keyspace::Keyspace copy;
    const auto cursor = db.snapshot(SlotSet(key_slot("t"), key_slot("t")));
    for (bool done = false; !done;) {
      std::string piece;
      auto step = replication::SnapshotCursor::Step::kPinned;
      while (step == replication::SnapshotCursor::Step::kPinned) step = cursor->next(piece, 4000);
      ASSERT_TRUE(copy.apply(piece));
      done = step == replication::SnapshotCursor::Step::kDone;
      if (random_.below(3) != 0) continue;
      std::vector<std::string> changes(random_.below(30));
      for (std::string& change : changes) change = some_change();
      ASSERT_NO_FATAL_FAILURE(expect_stopped_without_trace(changes));
    }
    ASSERT_EQ(copy.digest(), db.digest());
    run("multi");
    for (int i = 0; i < 30; ++i) run(some_change());
    run("exec");
    if (round > 5) advance(20);
  }
}

// A snapshot that had to begin a key again and again would in the end copy all of it at once.
TEST_F(UndoTest, ASnapshotGoesOnThroughAKeyWhoseChangesAreUndone) {
  clock_step = 400ms;
  for (const std::string_view fill : {"rpush {{t}}k {0}{1}", "sadd {{t}}k {0}{1}", "zadd {{t}}k {0} {0}{1}",
                                      "hset {{t}}k {0} {1}", "xadd {{t}}k * {0} {1}"}) {
    run("flushall");
    for (int i = 0; i < 600; ++i) run(fmt::format(fmt::runtime(fill), i, std::string(100, 'v')));
    for (const std::string change : {"expire {t}k 9000", "del {t}k", "rename {t}k {t}other", "flushall"}) {
      SCOPED_TRACE(fmt::format("{}, {}", fill, change));
      keyspace::Keyspace copy;
      const auto cursor = db.snapshot(SlotSet(key_slot("t"), key_slot("t")));
      using Step = replication::SnapshotCursor::Step;
      for (Step step = Step::kMore; step != Step::kDone;) {
        std::string piece;
        ASSERT_NE(step = cursor->next(piece, 4000), Step::kPinned);
        ASSERT_TRUE(copy.apply(piece));
        ASSERT_NO_FATAL_FAILURE(expect_stopped_without_trace({change}));
      }
      ASSERT_EQ(copy.digest(), db.digest());
    }
  }
}

TEST_F(UndoTest, NothingLeaks) {
  clock_step = 400ms;
  const auto used = [&] {
    run("flushall");
    while (db.free_step() || follower.free_step()) continue;
    return keyspace::Keyspace::used_bytes();
  };
  const std::size_t before = used();
  for (int round = 0; round < 30; ++round) {
    std::vector<std::string> changes(100);
    for (std::string& change : changes) run(some_change()), change = some_change();
    expect_stopped_without_trace(changes);
  }
  EXPECT_EQ(used(), before);
}

TEST_F(UndoTest, AScriptOutOfMemoryLeavesNoWriteAndNoToken) {
  executor.options().script_memory = 4 << 20;
  run("set {t}a 10");
  EXPECT_THAT(
      run(R"x(once {t}token 9000 eval "redis.call('decr', KEYS[1]) pcall(string.rep, 'x', 1e9)" 1 {t}a)x"),
      HasSubstr("bytes of memory"));
  EXPECT_EQ(run("mget {t}a {t}token"), R"(["10", nil])");
}

TEST_F(UndoTest, AScriptsOwnErrorKeepsItsWritesAsInRedis) {
  EXPECT_THAT(run(R"x(eval "redis.call('incr', KEYS[1]) error('mine')" 1 k)x"), HasSubstr("mine"));
  EXPECT_EQ(run("get k"), R"("1")");
}

TEST_F(UndoTest, ARequestWithTooManyEffectsChangesNothing) {
  executor.options().max_effect_bytes = 100'000;
  for (int i = 0; i < 200; ++i) run("xadd s * f v");
  run("xgroup create s g 0");
  const std::uint64_t digest = db.digest();
  EXPECT_THAT(run_args({"xreadgroup", "group", "g", std::string(1000, 'c'), "streams", "s", ">"}),
              StartsWith("-ERR One request may write 100000 bytes at most"));
  EXPECT_THAT(run(R"x(eval "for i = 1, 1e5 do redis.pcall('xadd', KEYS[1], '*', 'f', i) end" 1 s)x"),
              StartsWith("-ERR One request may write"));
  EXPECT_EQ(db.digest(), digest);
}

TEST_F(UndoTest, APopWhoseReplyCannotFitLosesNothing) {
  executor.options().max_reply_bytes = 10'000;
  for (int i = 0; i < 100; ++i) run_args({"sadd", "s", fmt::format("{:1000}", i)});
  EXPECT_THAT(run("spop s 99"), StartsWith("-ERR The reply would exceed"));
  EXPECT_EQ(run("scard s"), "100");
}

TEST_F(UndoTest, ACommandOnTheWholeShardNeedsEverySlotOpenEvenInAKeyedRequest) {
  run("set moving 1");
  stopped = SlotSet(key_slot("moving"), key_slot("moving"));
  for (const char* command : {"flushall", "dbsize"}) {
    run("multi");
    run("incr k");
    run(command);
    EXPECT_THAT(run("exec"), StartsWith("-TRYAGAIN"));
    EXPECT_THAT(run(fmt::format(R"x(eval "redis.call('incr', KEYS[1]) redis.pcall('{}')" 1 k)x", command)),
                StartsWith("-TRYAGAIN"));
  }
  EXPECT_EQ(run("keys *"), R"(["moving"])");
}

TEST_F(UndoTest, AStoppedScriptPublishesNothing) {
  clock_step = 400ms;
  Client& listener = client();
  listener.run("subscribe news");
  EXPECT_THAT(run(R"x(eval "redis.call('publish', 'news', 'x') while true do end" 0)x"),
              HasSubstr("stopped"));
  EXPECT_EQ(listener.take_reply(), "");
  EXPECT_FALSE(executor.has_messages());
}

TEST_F(UndoTest, SubscribersHearOnlyOfChangesThatStand) {
  clock_step = 400ms;
  executor.set_event_classes("AK");
  run("set {t}token old px 1");
  run("set {t}hold 1 px 1");
  advance(2);
  Client& listener = client();
  listener.run("psubscribe __key*");
  EXPECT_THAT(run(R"x(once {t}token 9 eval "redis.call('incr', KEYS[1]) while true do end" 1 {t}hold)x"),
              HasSubstr("stopped"));
  EXPECT_EQ(listener.take_reply(), R"(["pmessage", "__key*", "__keyspace@0__:{t}token", "expired"])");
  run("get {t}hold");
  EXPECT_EQ(listener.take_reply(), R"(["pmessage", "__key*", "__keyspace@0__:{t}hold", "expired"])");
}

TEST_F(UndoTest, NoCommandRemovesWhatItsReplyCannotCarry) {
  const std::string large(20'000, 'v');
  run_args({"rpush", "l", large, large});
  run_args({"hset", "h", "a", large});
  run_args({"set", "s", large});
  executor.options().max_reply_bytes = 10'000;
  const std::uint64_t digest = db.digest();
  for (const char* line :
       {"lpop l", "rpop l 2", "blpop l 0", "lmpop 1 l left count 2", "hgetdel h fields 1 a", "getdel s",
        "getset s v", "set s v get", "once {l}t 1000 lpop l"}) {
    EXPECT_THAT(client().run(line), HasSubstr("nothing was changed")) << line;
    ASSERT_EQ(db.digest(), digest) << line;
  }
}

TEST_F(UndoTest, AConnectionIsClosedIfAnUndoneTransactionChangedHowItIsRead) {
  clock_step = 400ms;
  for (const std::string_view line : {"subscribe news", "hello 3", "echo harmless"}) {
    Client& sender = client();
    sender.run("multi");
    const bool changes_mode = !line.starts_with("echo");
    sender.run(line);
    sender.run("eval 'while true do end' 0");
    EXPECT_THAT(sender.run("exec"), StartsWith("-EXECABORT"));
    EXPECT_EQ(sender.closing, changes_mode) << line;
  }
}

}  // namespace
}  // namespace quorate::commands
