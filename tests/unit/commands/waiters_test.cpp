#include "unit/commands/fixture.h"

namespace quorate::commands {
namespace {

using WaitersTest = CommandTest;

TEST_F(WaitersTest, AreServedInOrderOfArrivalAsWrites) {
  Client& early = client();
  Client& late = client();
  EXPECT_EQ(early.run("blpop {q}other {q} 0"), "");
  EXPECT_EQ(late.run("blpop {q} 0"), "");
  run("rpush {q} a");
  EXPECT_TRUE(last_wrote);
  EXPECT_EQ(early.take_reply(), R"(["{q}", "a"])");
  EXPECT_EQ(late.take_reply(), "");
  executor.close(late);
  run("rpush {q} b");
  EXPECT_EQ(run("llen {q}"), "1");
  EXPECT_EQ(executor.counts().blocked_clients, 0);
}

TEST_F(WaitersTest, KeepTheirDeadlineThroughChangesThatOfferNothing) {
  Client& waiter = client();
  waiter.run("blpop q 0.1");
  advance(60);
  for (const char* line : {"set q text", "del q", "multi", "rpush q a", "lpop q", "exec"}) run(line);
  EXPECT_EQ(waiter.take_reply(), "");
  advance(40);
  EXPECT_EQ(waiter.take_reply(), "nil");
  EXPECT_EQ(executor.next_timeout(), kNever);
}

TEST_F(WaitersTest, OneWakesTheNext) {
  Client& mover = client();
  Client& popper = client();
  popper.run("blpop {q}2 0");
  mover.run("blmove {q}1 {q}2 left left 0");
  run("rpush {q}1 a");
  EXPECT_EQ(popper.take_reply(), R"(["{q}2", "a"])");
}

TEST_F(WaitersTest, AreRedirectedWhenTheirSlotLeaves) {
  Client& leaving = client();
  Client& staying = client();
  leaving.run("blpop a 0");
  staying.run("xread block 0 streams b $");
  serve(Tenure(1), SlotSet(key_slot("b"), key_slot("b")));
  EXPECT_EQ(leaving.take_reply(), "-MOVED");
  EXPECT_EQ(staying.take_reply(), "");
  serve(Tenure(), {});
  EXPECT_EQ(staying.take_reply(), "-MOVED");
}

TEST_F(WaitersTest, CanBeUnblockedWithAnError) {
  Client& waiter = client();
  waiter.run("blpop q 0");
  EXPECT_TRUE(executor.unblock(waiter, true));
  advance(0);
  EXPECT_THAT(waiter.take_reply(), ::testing::StartsWith("-UNBLOCKED"));
  EXPECT_FALSE(executor.unblock(waiter, true));
}

}  // namespace
}  // namespace quorate::commands
