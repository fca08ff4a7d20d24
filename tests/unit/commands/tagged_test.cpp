#include "sessions/tag.h"
#include "unit/commands/fixture.h"

namespace quorate::commands {
namespace {

using sessions::Tag;
using testing::HasSubstr;
using testing::StartsWith;

class Tagged : public CommandTest {
 public:
  Tag tag(sessions::Sequence sequence, std::string_view key = "k") {
    return {.session = 7, .sequence = sequence, .floor = 1, .stamp = kStartMillis, .slot = key_slot(key)};
  }
  static std::string send(Client& link, const Tag& tag, std::vector<std::string> args) {
    args.insert(args.begin(), {"TAGGED", tag.encoded()});
    return link.run_args(args);
  }
  std::string send(const Tag& tag, std::vector<std::string> args) { return send(link, tag, std::move(args)); }
  sessions::SessionTable::Verdict verdict_of(const keyspace::Keyspace& copy, const Tag& tag) {
    return copy.sessions().judge(tag, "default").verdict;
  }

  Client& link = client();
};

using enum sessions::SessionTable::Verdict;

TEST_F(Tagged, ARepeatGetsTheFirstReplyFromAnyCopy) {
  EXPECT_EQ(send(tag(1), {"INCR", "k"}), "[1]");
  EXPECT_EQ(verdict_of(follower, tag(1)), kRepeat);
  EXPECT_EQ(send(client(), tag(1), {"INCR", "k"}), "[1]");
  EXPECT_EQ(last_need.access, Access::kWrite);
  EXPECT_EQ(send(tag(2), {"INCR", "k"}), "[2]");
  EXPECT_EQ(run("dbsize"), "1");
}

TEST_F(Tagged, AnErrorIsFinalToo) {
  memory_full = true;
  EXPECT_THAT(send(tag(1), {"INCR", "k"}), StartsWith("[-OOM"));
  memory_full = false;
  EXPECT_THAT(send(tag(1), {"INCR", "k"}), StartsWith("[-OOM"));
  EXPECT_EQ(run("exists k"), "0");
}

TEST_F(Tagged, ALateOriginalNeverRuns) {
  Tag later = tag(2);
  later.floor = 2;
  EXPECT_EQ(send(later, {"INCR", "k"}), "[1]");
  EXPECT_THAT(send(tag(1), {"INCR", "k"}), StartsWith("-SETTLED"));
}

TEST_F(Tagged, ARequestRunsOnlyAfterTheWriteThatItNames) {
  Tag write = tag(2), read = tag(0);
  write.after = 1;
  read.after = 2;
  EXPECT_THAT(send(write, {"INCRBY", "k", "10"}), StartsWith("-OUTOFORDER"));
  EXPECT_THAT(send(read, {"STRLEN", "k"}), StartsWith("-OUTOFORDER"));
  EXPECT_EQ(send(tag(1), {"INCR", "k"}), "[1]");
  EXPECT_EQ(send(write, {"INCRBY", "k", "10"}), "[11]");
  EXPECT_EQ(send(read, {"STRLEN", "k"}), "[2]");
  EXPECT_EQ(last_entries, "");
}

TEST_F(Tagged, ATransactionRunsOnce) {
  for (int sends = 0; sends < 2; ++sends) {
    link.run("multi");
    link.run("incr k");
    EXPECT_EQ(send(tag(1), {"EXEC"}), "[[1]]");
    EXPECT_FALSE(link.in_multi);
  }
}

TEST_F(Tagged, CancelGivesTheReplyOrKeepsTheRequestFromRunning) {
  send(tag(1), {"INCR", "k"});
  EXPECT_EQ(send(tag(1), {"GATEWAY", "CANCEL"}), "[1]");
  EXPECT_THAT(send(tag(2), {"GATEWAY", "CANCEL"}), StartsWith("[-CANCELLED"));
  EXPECT_THAT(send(tag(2), {"INCR", "k"}), StartsWith("[-CANCELLED"));
}

TEST_F(Tagged, TwoSendsOfABlockingPopTakeOneElement) {
  Client& second = client();
  EXPECT_EQ(send(tag(1), {"BLPOP", "k", "0"}), "");
  EXPECT_EQ(send(second, tag(1), {"BLPOP", "k", "0"}), "");
  run("rpush k first second");
  const std::string reply = link.take_reply();
  EXPECT_THAT(reply, HasSubstr("first"));
  EXPECT_EQ(second.take_reply(), reply);
  EXPECT_EQ(run("llen k"), "1");
}

TEST_F(Tagged, FlushallRunsOnceAndSparesTheReplies) {
  Tag flush = tag(2);
  flush.slot = Tag::kNoSlot;
  send(tag(1), {"INCR", "k"});
  EXPECT_EQ(send(flush, {"FLUSHALL"}), "[OK]");
  EXPECT_EQ(send(tag(1), {"INCR", "k"}), "[1]");
  run("set other 1");
  EXPECT_EQ(send(flush, {"FLUSHALL"}), "[OK]");
  EXPECT_EQ(run("dbsize"), "1");
}

TEST_F(Tagged, RepliesMoveWithTheirSlotAndLeaveWithIt) {
  send(tag(1, "stays"), {"INCR", "stays"});
  Tag moving = tag(2), settled = tag(1);
  moving.floor = 2;
  send(moving, {"INCR", "k"});
  send(tag(3, "stays"), {"INCR", "stays"});
  const SlotSet slots(moving.slot, moving.slot);
  std::string entries;
  for (const auto cursor = db.snapshot(slots);
       cursor->next(entries, 64) != replication::SnapshotCursor::Step::kDone;) {
  }
  keyspace::Keyspace target;
  ASSERT_TRUE(target.apply(entries));
  EXPECT_EQ(verdict_of(target, moving), kRepeat);
  EXPECT_EQ(verdict_of(target, settled), kSettled);
  EXPECT_EQ(verdict_of(target, tag(3, "stays")), kRun);

  entries.clear();
  target.describe_drop(slots, entries);
  ASSERT_TRUE(target.apply(entries));
  EXPECT_EQ(target.sessions().bytes(), 0);
}

TEST_F(Tagged, AForgottenSessionsWriteIsInDoubtOnEveryCopy) {
  send(tag(1), {"INCR", "k"});
  for (int sweeps = 0; sweeps < 31; ++sweeps) {
    db.begin(0, now_ms());
    db.sweep_sessions();
    ASSERT_TRUE(follower.apply(db.end()));
  }
  EXPECT_EQ(send(tag(1), {"INCR", "k"}), "-FORGOTTEN " + std::to_string(kStartMillis));
  EXPECT_EQ(verdict_of(follower, tag(1)), kForgotten);
  EXPECT_EQ(follower.sessions().bytes(), 0);
}

TEST_F(Tagged, TheUsersOwnRulesApply) {
  run("acl setuser app on nopass ~app:* +incr");
  link.run("auth app x");
  EXPECT_EQ(send(tag(1, "app:k"), {"INCR", "app:k"}), "[1]");
  EXPECT_THAT(send(tag(2), {"INCR", "k"}), StartsWith("[-NOPERM"));
}

TEST_F(Tagged, BadTagsAreRefused) {
  EXPECT_EQ(run("tagged short incr k"), "-ERR The tag is not valid");
  for (const Tag& bad : {Tag{0, 1, 1, 0, 1}, Tag{7, 1 << 20, 1, 0, 1}, Tag{7, 1, 1, 0, UINT64_MAX},
                         Tag{7, 1, 1, 0, 1, kLibrarySlot}})
    EXPECT_EQ(send(bad, {"INCR", "k"}), "-ERR The tag is not valid");
  EXPECT_EQ(run("exists k"), "0");
}

TEST_F(Tagged, AReplyIsStoredOnlyInASlotThatThisShardServes) {
  const Slot own = key_slot("k");
  serve(Tenure(1), SlotSet(own, own));
  EXPECT_THAT(send(tag(1), {"DEL", "k", "elsewhere"}), StartsWith("[-CROSSSLOT"));
  EXPECT_EQ(db.sessions().judge(tag(1), "default").reply->slot, own);
}

}  // namespace
}  // namespace quorate::commands
