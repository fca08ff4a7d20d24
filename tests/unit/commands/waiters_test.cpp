#include "commands/offers.h"
#include "sessions/tag.h"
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

// A blocked client of a gateway.
class Consumer {
 public:
  Consumer(CommandTest& test, std::vector<std::string> command)
      : link(test.client()), command_(std::move(command)) {
    link.gateway = true;
    link.gateway_level = kLowestProtocolLevel;
    EXPECT_EQ(send(), "");
  }

  std::string send() {
    place_ = link.run("gateway place " + place_);
    const sessions::Tag tag{
        .session = std::stoull(place_), .sequence = 1, .floor = 1, .stamp = CommandTest::kStartMillis};
    std::vector<std::string> args = command_;
    args.insert(args.begin(), {"TAGGED", tag.encoded()});
    return link.run_args(args);
  }
  bool is_offered() { return link.take_reply().find("READY") != std::string::npos; }

  CommandTest::Client& link;

 private:
  const std::vector<std::string> command_;
  std::string place_ = "0";
};

TEST_F(WaitersTest, OfGatewaysGetOffersTogetherAndTakeInOrder) {
  Consumer first(*this, {"blpop", "q", "0"});
  Client& direct = client();
  direct.run("blpop q 0");
  Consumer third(*this, {"blpop", "q", "0"});
  Consumer fourth(*this, {"blpop", "q", "0"});
  run("rpush q a b c");
  EXPECT_TRUE(first.is_offered() && third.is_offered());
  EXPECT_FALSE(fourth.is_offered());
  EXPECT_EQ(third.send(), "");
  EXPECT_EQ(run("llen q"), "3");
  EXPECT_EQ(first.send(), R"([["q", "a"]])");
  EXPECT_EQ(direct.take_reply(), R"(["q", "b"])");
  EXPECT_EQ(third.link.take_reply(), R"([["q", "c"]])");
  EXPECT_FALSE(fourth.is_offered());
}

TEST_F(WaitersTest, ANewcomerGetsOnlyWhatIsNotOffered) {
  Consumer first(*this, {"bzpopmin", "q", "0"});
  run("zadd q 1 a 2 b");
  EXPECT_THAT(run("bzpopmax q 0"), ::testing::HasSubstr("b"));
  EXPECT_EQ(run("bzpopmax q 0"), "");
  EXPECT_THAT(first.send(), ::testing::HasSubstr(R"("a")"));
}

TEST_F(WaitersTest, AnOfferEndsWithItsLinkOrItsLifetime) {
  Consumer closing(*this, {"blpop", "q", "0"});
  Consumer silent(*this, {"blpop", "q", "0"});
  Client& direct = client();
  direct.run("blpop q 0");
  run("rpush q a");
  EXPECT_FALSE(silent.is_offered());
  executor.close(closing.link);
  advance(0);
  EXPECT_TRUE(silent.is_offered());
  advance(to_millis(Offers::kLifetime) - 1);
  EXPECT_EQ(direct.take_reply(), "");
  advance(1);
  EXPECT_EQ(direct.take_reply(), R"(["q", "a"])");
  EXPECT_EQ(executor.next_timeout(), kNever);
}

TEST_F(WaitersTest, OneWhoGaveWayIsAskedAgainOnceTheKeyHasBeenEmpty) {
  Consumer first(*this, {"blmpop", "0", "1", "q", "left", "count", "2"});
  Consumer second(*this, {"blpop", "q", "0"});
  run("rpush q a b");
  EXPECT_TRUE(first.is_offered() && second.is_offered());
  EXPECT_EQ(second.send(), "");
  first.send();
  run("rpush q c");
  EXPECT_TRUE(second.is_offered());
  EXPECT_EQ(run("llen q"), "1");
}

TEST_F(WaitersTest, EachGroupOfAStreamGetsOneOffer) {
  for (const char* line : {"xgroup create s g 0 mkstream", "xgroup create s h 0"}) run(line);
  const auto reader = [&](const char* group) {
    return Consumer(*this, {"xreadgroup", "group", group, "c", "block", "0", "streams", "s", ">"});
  };
  Consumer first = reader("g");
  Consumer second = reader("g");
  Consumer other = reader("h");
  run("xadd s 1-1 f v");
  EXPECT_TRUE(first.is_offered() && other.is_offered());
  EXPECT_THAT(first.send(), ::testing::HasSubstr("1-1"));
  EXPECT_FALSE(second.is_offered());
}

}  // namespace
}  // namespace quorate::commands
