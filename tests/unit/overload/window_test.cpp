#include "overload/window.h"

#include <gtest/gtest.h>

namespace quorate::overload {
namespace {

TEST(Window, ItShrinksAtOnceToWhatTheNodeRunsInAFewMilliseconds) {
  Window window(500);
  window.note_wait(100, 200ms, 202ms);  // Each request takes 2 ms.
  EXPECT_TRUE(window.has_room(3));
  EXPECT_FALSE(window.has_room(4));
}

TEST(Window, ASlowDiskDoesNotShrinkIt) {
  Window window(500);
  window.note_wait(100, 10ms, 40ms);
  EXPECT_TRUE(window.has_room(499));
}

TEST(Window, ItNeverClosesAndGrowsWithEachReply) {
  Window window(500);
  window.note_wait(0, 5s, 5s);
  EXPECT_TRUE(window.has_room(1));
  EXPECT_FALSE(window.has_room(2));
  for (int i = 0; i < 80; ++i) window.widen();
  EXPECT_TRUE(window.has_room(11));
}

TEST(Window, ACongestedLinkIsNotRefilled) {
  Window window(500);
  window.narrow(499);
  EXPECT_FALSE(window.has_room(499));
  window.narrow(800);
  EXPECT_FALSE(window.has_room(499));
}

TEST(RequestCost, TheFirstRequestSetsItAndLaterOnesMoveIt) {
  RequestCost cost;
  cost.add(2us);
  cost.add_to_last(1998us);
  EXPECT_EQ(cost.mean(), 2ms);
  for (int i = 0; i < 300; ++i) cost.add(2us);
  EXPECT_LT(cost.mean(), 3us);
}

}  // namespace
}  // namespace quorate::overload
