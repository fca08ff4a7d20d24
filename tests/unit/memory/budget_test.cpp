#include "memory/budget.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <map>

#include "memory/client_room.h"
#include "memory/receive_pool.h"

namespace quorate::memory {
namespace {

constexpr std::size_t kMega = 1 << 20;

// Of 1,024 MiB, 64 are the reserve, and the least allowance is 32.
class BudgetTest : public ::testing::Test, public Meter {
 protected:
  struct Drawer {
    std::size_t held = 0;  // Both in MiB.
    std::size_t allowed = 0;
  };

  BudgetTest() {
    budget.set_total(1024 * kMega);
    draw(cache, Rank::kCache);
    draw(work, Rank::kWork);
    room.draw_on(
        budget, false, [this] { return buffers * kMega; }, [] { return 0; });
  }
  void draw(Drawer& drawer, Rank rank) {
    budget.add({"part", [&] { return drawer.held * kMega; },
                [&](std::size_t bytes) { drawer.allowed = bytes / kMega; }, rank});
  }
  void read_anew() { ASSERT_TRUE(budget.tick(now += 1s)); }

  Reading read(std::size_t descriptors) override {
    looked_at += std::min<std::size_t>(descriptors, 60000);
    Reading reading{.process = (other + freed + cache.held + work.held + buffers) * kMega,
                    .unseen = unseen * kMega};
    for (const auto& [socket, held] : sockets) reading.in_sockets += held * kMega;
    reading.unread = unread * kMega;
    return reading;
  }
  std::size_t in_socket(int socket) const override {
    return sockets.contains(socket) ? sockets.at(socket) * kMega : 0;
  }
  void abandon(int socket) override { sockets.erase(socket); }
  void return_freed_memory() override { freed = 0; }

  std::size_t other = 0, freed = 0, buffers = 0, unseen = 0, unread = 0, looked_at = 0;
  std::map<int, std::size_t> sockets;
  Drawer cache, work;
  Instant now{1h};
  Budget budget{*this};
  ClientRoom room;
};

TEST_F(BudgetTest, PartsGiveWayInTheOrderOfTheirRanks) {
  cache.held = work.held = buffers = 100;
  other = 610;
  read_anew();
  EXPECT_EQ(budget.room(), 50 * kMega);
  EXPECT_LT(cache.allowed, 100U);
  EXPECT_FALSE(room.is_overdrawn(100 * kMega));
  other = 640;
  read_anew();
  EXPECT_TRUE(room.is_overdrawn(100 * kMega));
  EXPECT_GT(work.allowed, 100U);
  other = 650;
  read_anew();
  EXPECT_LT(work.allowed, 100U);
  other = 2000;
  read_anew();
  EXPECT_EQ(work.allowed, 32U);
  EXPECT_FALSE(room.is_overdrawn(32 * kMega));
  EXPECT_EQ(room.most_connections(), 32 * kMega / ClientRoom::bytes_per_connection(false));
}

TEST_F(BudgetTest, IsExhaustedOnlyByWhatCannotBeFreedAtOnce) {
  other = 900;
  freed = sockets[1] = 300;
  read_anew();
  EXPECT_FALSE(budget.exhausted());
  sockets.clear();
  for (const auto& [used, exhausted] : {std::pair(961, true), {959, true}, {950, false}, {959, false}}) {
    other = used;
    read_anew();
    EXPECT_EQ(budget.exhausted(), exhausted) << used;
    EXPECT_EQ(budget.due() != kNever, exhausted);
  }
}

TEST_F(BudgetTest, AFloodIsClosedBeforeItExhaustsALittleRoom) {
  other = 940;
  sockets[1] = 30;
  read_anew();
  EXPECT_FALSE(budget.exhausted());
  EXPECT_TRUE(room.is_overdrawn(0));
}

TEST_F(BudgetTest, ReceiveBuffersCountOnceWhetherTheyAreEmptyOrFull) {
  ReceivePool pool;
  pool.draw_on(budget, [] { return 0; });
  pool.take(100 * kMega);
  read_anew();
  EXPECT_EQ(budget.room(), 860 * kMega);
  sockets[1] = unread = 60;
  read_anew();
  EXPECT_EQ(budget.room(), 860 * kMega);
  budget.bound_room(50 * kMega);
  read_anew();
  EXPECT_EQ(budget.room(), 10 * kMega);
}

TEST_F(BudgetTest, ReceiveBuffersGetAQuarterOfTheRoomThatDataWillNotNeed) {
  ReceivePool pool;
  pool.draw_on(budget, [] { return 800 * kMega; });
  for (int turn = 0; turn < 1000; ++turn) {
    read_anew();
    pool.take(pool.offer());
  }
  EXPECT_NEAR(budget.used(), 40 * kMega, 1 << 10);
  other = 100;
  read_anew();
  EXPECT_EQ(pool.offer(), 0U);
}

TEST_F(BudgetTest, TakesNoMoreThanTheMachineHas) {
  other = 100;
  budget.bound_room(50 * kMega);
  read_anew();
  other = 140;
  read_anew();
  EXPECT_EQ(budget.room(), 10 * kMega);
  budget.bound_room(-1);
  EXPECT_TRUE(budget.tick(now) && budget.exhausted());
}

TEST_F(BudgetTest, ReadsBeforeTheRoomCanHaveGone) {
  for (; !budget.exhausted(); other += 3) budget.tick(now += 1ms);
  EXPECT_LT(other, 980U);
  other = 0;
  read_anew();
  EXPECT_FALSE(budget.tick(now += 200ms));
}

TEST_F(BudgetTest, LooksAtManySocketsOnlyWhenTheyCouldFillTheRoom) {
  const auto looks_in_ten_seconds = [&] {
    read_anew();
    looked_at = 0;
    for (int turn = 0; turn < 10000; ++turn) budget.tick(now += 1ms);
    return looked_at;
  };
  unseen = 100;
  EXPECT_LE(looks_in_ten_seconds(), 10000U);
  other = 800;
  EXPECT_GT(looks_in_ten_seconds(), 1'000'000U);
  looked_at = 0;
  unseen += 20;
  budget.tick(now += 20ms);
  EXPECT_GE(looked_at, 60000U);
}

TEST_F(BudgetTest, ClosesStrangersAndThenThoseWhoHoldTheMostWithTheirSockets) {
  other = 800;
  buffers = 75;
  sockets = {{1, 90}, {2, 5}, {9, 1}};
  read_anew();
  ASSERT_TRUE(room.is_overdrawn(buffers * kMega));
  EXPECT_THAT(
      room.choose({{1, 1, 0, false}, {2, 2, 70 * kMega, false}, {3, 3, 5 * kMega, true}, {4, 4, 100, true}}),
      ::testing::ElementsAre(3, 1));
  EXPECT_FALSE(room.is_overdrawn(70 * kMega));
}

}  // namespace
}  // namespace quorate::memory
