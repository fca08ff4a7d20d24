#include "net/io_scaler.h"

#include <gtest/gtest.h>

namespace quorate::net {
namespace {

TEST(IoScaler, StartsThreadsOnlyForASaturatedLoopBesideIdleProcessors) {
  EXPECT_EQ(io_threads_wanted(0, {.loop = 0.6, .idle = 8}), 0);
  EXPECT_EQ(io_threads_wanted(0, {.loop = 1, .idle = 0.5}), 0);
  EXPECT_EQ(io_threads_wanted(0, {.loop = 1, .idle = 8}), 2);
}

TEST(IoScaler, FollowsTheThreadsLoad) {
  EXPECT_EQ(io_threads_wanted(2, {.loop = 0.4, .io_threads = 2, .idle = 8}), 4);
  EXPECT_EQ(io_threads_wanted(2, {.loop = 0.4, .io_threads = 2, .idle = 1}), 3);
  EXPECT_EQ(io_threads_wanted(4, {.loop = 0.6, .io_threads = 2.8, .idle = 8}), 4);
  EXPECT_EQ(io_threads_wanted(4, {.loop = 0.3, .io_threads = 1, .idle = 8}), 2);
  EXPECT_EQ(io_threads_wanted(4, {.loop = 0.2, .io_threads = 0.5, .idle = 8}), 0);
}

}  // namespace
}  // namespace quorate::net
