#include "node/bus/datagram_auth.h"

#include <gtest/gtest.h>

namespace quorate::node {
namespace {

using enum DatagramAuth::Opened::Verdict;

class DatagramAuthTest : public testing::Test {
 protected:
  // Has `from` learn the name of `to`, as a first datagram does.
  DatagramAuth::Name introduce(DatagramAuth& from, DatagramAuth& to) {
    const DatagramAuth::Opened bounced = to.open(from.close(0, "hello", now), now);
    EXPECT_EQ(bounced.verdict, kMisnamed);
    const DatagramAuth::Opened returned = from.open(bounced.bounce, now);
    EXPECT_EQ(returned.verdict, kReturned);
    EXPECT_EQ(returned.payload, "hello");
    return returned.sender;
  }

  Instant now{1h};
  DatagramAuth sender{"secret", 1};
  DatagramAuth receiver{"secret", 2};
};

TEST_F(DatagramAuthTest, NeedsNoBounceForARunWhoseIdIsKnown) {
  const std::string datagram = sender.close(2, "first", now);
  EXPECT_EQ(receiver.open(datagram, now).verdict, kFresh);
  EXPECT_EQ(DatagramAuth("secret", 3).open(datagram, now).verdict, kMisnamed);
}

TEST_F(DatagramAuthTest, DeliversEachDatagramOnceInAnyOrder) {
  const DatagramAuth::Name name = introduce(sender, receiver);
  const std::string first = sender.close(name, "first", now);
  const std::string second = sender.close(name, "second", now);
  EXPECT_EQ(receiver.open(second, now).payload, "second");
  EXPECT_EQ(receiver.open(first, now).payload, "first");
  EXPECT_EQ(receiver.open(first, now).verdict, kRejected);
  for (int i = 0; i < 100; ++i) EXPECT_EQ(receiver.open(sender.close(name, "", now), now).verdict, kFresh);
  EXPECT_EQ(receiver.open(second, now).verdict, kRejected);
}

TEST_F(DatagramAuthTest, RejectsEveryChangeAndEveryOtherSecret) {
  const std::string datagram = sender.close(introduce(sender, receiver), "vote", now);
  for (std::size_t i = 0; i < datagram.size(); ++i) {
    std::string changed = datagram;
    changed[i] ^= 1;
    EXPECT_EQ(receiver.open(changed, now).verdict, kRejected);
    EXPECT_EQ(receiver.open(datagram.substr(0, i), now).verdict, kRejected);
  }
  EXPECT_EQ(DatagramAuth("other", 2).open(datagram, now).verdict, kRejected);
  EXPECT_EQ(receiver.open(datagram, now).verdict, kFresh);
}

TEST_F(DatagramAuthTest, AReplayToALaterRunIsNeitherDeliveredNorSentAgain) {
  const std::string datagram = sender.close(introduce(sender, receiver), "vote", now);
  now += 3s;
  const DatagramAuth::Opened opened = DatagramAuth("secret", 3).open(datagram, now);
  ASSERT_EQ(opened.verdict, kMisnamed);
  EXPECT_EQ(sender.open(opened.bounce, now).verdict, kRejected);
}

TEST_F(DatagramAuthTest, TakesABounceOnce) {
  const std::string bounce = receiver.open(sender.close(0, "vote", now), now).bounce;
  EXPECT_EQ(receiver.open(bounce, now).verdict, kRejected);
  EXPECT_EQ(sender.open(bounce, now).verdict, kReturned);
  EXPECT_EQ(sender.open(bounce, now).verdict, kRejected);
}

}  // namespace
}  // namespace quorate::node
