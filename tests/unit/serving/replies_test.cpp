#include "unit/serving/fixture.h"

namespace quorate::serving {
namespace {

using replication::Barrier;
using replication::Round;
using testing::ElementsAre;
using testing::IsEmpty;

class RepliesTest : public testing::Test {
 protected:
  static Barrier at(std::uint64_t round, std::uint64_t durable = 0) {
    return {Round(round), Offset(durable)};
  }
  void read(Client& client, std::size_t size, Barrier barrier, Slot slot = kOwnSlot) {
    replies.hold(client, size, barrier, {slot, false}, {});
  }
  void write(Client& client, std::size_t size, Barrier barrier) {
    replies.hold(client, size, barrier, {kOwnSlot, true}, {});
  }
  void publish(Client& client, Barrier own, const std::string& text) {
    const Barrier barrier = replies.barrier_for_messages(client, own);
    write(client, 1, barrier);
    replies.hold_messages(barrier, text.size(), [this, text](bool send) {
      if (send) heard.push_back(text);
    });
  }
  void reach(std::uint64_t round, std::uint64_t durable = 0) {
    replies.release({Round(round), Offset(durable)}, {});
  }
  void abandon() {
    replies.abandon([](Client&, std::optional<Slot> slot) { return Refusal{Reason::kUnconfirmed, slot}; });
  }

  Stats stats;
  std::vector<std::uint64_t> awaited;
  Replies replies{stats, [this](const Barrier& barrier) { awaited.push_back(barrier.durable.value); }};
  TestClient a, b;
  std::vector<std::string> heard;
};

TEST_F(RepliesTest, AClientsRepliesLeaveInOrderAsTheirRoundsAreConfirmed) {
  replies.pass(a, 1);
  write(a, 10, at(1));
  replies.pass(a, 100);
  read(a, 1000, at(2));
  replies.pass(b, 7);
  EXPECT_THAT(b.writes, ElementsAre(7));
  reach(1);
  EXPECT_THAT(a.writes, ElementsAre(1, 110));
  reach(3);
  EXPECT_THAT(a.writes, ElementsAre(1, 110, 1000));
  EXPECT_TRUE(replies.empty() && !a.has_held_replies());
}

TEST_F(RepliesTest, AReadWaitsForItsOwnClientsDisksButForNoOthers) {
  write(a, 1, at(1, 50));
  read(a, 10, at(2));
  read(b, 100, at(2));
  reach(2, 49);
  EXPECT_THAT(a.writes, IsEmpty());
  EXPECT_THAT(b.writes, ElementsAre(100));
  reach(2, 50);
  EXPECT_THAT(a.writes, ElementsAre(11));
}

TEST_F(RepliesTest, SyncedBytesReleaseNothingBeforeTheirRound) {
  write(a, 1, at(1, 50));
  reach(0, 50);
  EXPECT_THAT(a.writes, IsEmpty());
  reach(1, 50);
  EXPECT_THAT(a.writes, ElementsAre(1));
}

TEST_F(RepliesTest, APipelineIsAnsweredInOnePiece) {
  replies.begin_pipeline(a);
  replies.pass(a, 1);
  read(a, 100, at(1));
  write(a, 10, at(1, 50));
  replies.end_pipeline();
  EXPECT_THAT(awaited, ElementsAre(50));
  replies.begin_pipeline(b);
  replies.pass(b, 1);
  replies.pass(b, 2);
  replies.end_pipeline();
  reach(1);
  reach(1, 50);
  EXPECT_THAT(a.writes, ElementsAre(111));
  EXPECT_THAT(b.writes, ElementsAre(3));
}

TEST_F(RepliesTest, AbandonedWritesAreInDoubtAndSoAreTheReadsBeforeThem) {
  read(a, 1, at(1));
  read(a, 1, at(1), kOtherOwnSlot);
  replies.pass(a, 1);
  write(a, 1, at(1, 9));
  read(a, 1, at(1, 9));
  read(b, 1, at(1, 9));
  abandon();
  EXPECT_THAT(a.replaced, ElementsAre(Reason::kUnconfirmedWrite, Reason::kUnconfirmed, std::nullopt,
                                      Reason::kUnconfirmedWrite, Reason::kUnconfirmed));
  EXPECT_THAT(b.replaced, ElementsAre(Reason::kUnconfirmed));
  EXPECT_TRUE(a.doubted && !b.doubted && replies.empty());
  reach(1, 9);
  EXPECT_THAT(a.writes, IsEmpty());
}

TEST_F(RepliesTest, AWriteWithNoReplyIsStillHeld) {
  write(a, 0, at(1));
  replies.pass(a, 5);
  EXPECT_THAT(a.writes, IsEmpty());
  abandon();
  EXPECT_TRUE(a.doubted);
}

TEST_F(RepliesTest, MessagesWaitForTheWritesBeforeThemAndKeepTheirOrder) {
  TestClient idle;
  publish(a, at(1, 50), "after a write");
  publish(b, at(1), "after a clean read");
  publish(a, {}, "behind its client's write");
  publish(idle, {}, "about nothing");
  reach(1);
  EXPECT_THAT(heard, ElementsAre("about nothing"));
  reach(1, 50);
  EXPECT_THAT(heard, ElementsAre("about nothing", "after a write", "after a clean read",
                                 "behind its client's write"));
  EXPECT_EQ(replies.message_bytes(), 0U);
}

TEST_F(RepliesTest, AbandonedMessagesNeverLeave) {
  publish(a, at(1, 900), "lost");
  abandon();
  publish(a, at(2, 10), "of the next tenure");
  reach(2, 10);
  EXPECT_THAT(heard, ElementsAre("of the next tenure"));
}

}  // namespace
}  // namespace quorate::serving
