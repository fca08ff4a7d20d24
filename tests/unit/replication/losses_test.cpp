#include "replication/losses.h"

#include <gtest/gtest.h>

namespace quorate::replication {
namespace {

struct Link {
  void send(unsigned slices, std::uint64_t packets, std::uint64_t lost) {
    for (unsigned i = 0; i < slices; ++i)
      losses.end_slice(counts = {counts.sent + packets, counts.lost + lost});
  }

  PacketCounts counts;
  Losses losses;
};

TEST(Losses, ASpellNeedsBothAShareOfThePacketsAndManySlices) {
  Link slight, burst, bad;
  slight.send(100, 100, 2);
  burst.send(2, 100, 50);
  bad.send(100, 100, 0);
  bad.send(12, 100, 3);
  EXPECT_EQ(slight.losses.bad_spell(12).lost, 0);
  EXPECT_EQ(burst.losses.bad_spell(12).lost, 0);
  EXPECT_EQ(bad.losses.bad_spell(12).lost, 36);
}

TEST(Losses, OnlyALinkThatCarriedMuchAndLostLittleIsFarBetter) {
  const PacketCounts spell{1000, 50};
  Link clean, idle, slight;
  clean.send(20, 100, 0);
  idle.send(20, 1, 0);
  slight.send(20, 100, 1);
  EXPECT_TRUE(clean.losses.far_better_than(spell));
  EXPECT_FALSE(idle.losses.far_better_than(spell));
  EXPECT_FALSE(slight.losses.far_better_than(spell));
}

TEST(Losses, CleanPacketsFromBeforeASpellDoNotHideThatBothLinksLoseSince) {
  Link other;
  other.send(100, 100, 0);
  other.send(16, 7, 1);
  EXPECT_FALSE(other.losses.far_better_than({116, 23}));
}

TEST(Losses, PacketsThatWereOnlyLateDoNotAddUp) {
  Link link;
  for (int i = 0; i < 50; ++i) {
    link.send(1, 10, 2);
    link.counts.lost -= 2;
    link.send(1, 10, 0);
  }
  EXPECT_EQ(link.losses.bad_spell(2).lost, 0);
}

TEST(Losses, ANewLinkCountsFromZero) {
  Link link;
  link.send(10, 100, 1);
  link.counts = {};
  link.send(3, 10, 1);
  EXPECT_EQ(link.losses.bad_spell(3).sent, 30);
}

TEST(Losses, APacketThatWasOnlyLateIsNoRecentLoss) {
  Link link;
  link.send(1, 10, 1);
  link.send(10, 100, 0);
  link.send(1, 10, 2);
  EXPECT_TRUE(link.losses.lost_among_last(500));
  link.counts.lost -= 2;
  link.send(1, 10, 0);
  EXPECT_FALSE(link.losses.lost_among_last(500));
  link.send(1, 10, 1);
  EXPECT_TRUE(link.losses.lost_among_last(500));
}

}  // namespace
}  // namespace quorate::replication
