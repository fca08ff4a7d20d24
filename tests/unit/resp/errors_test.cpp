#include "resp/errors.h"

#include <gtest/gtest.h>

namespace quorate::resp {
namespace {

TEST(Errors, OnlyTheWholeCodeCounts) {
  EXPECT_TRUE(worth_retrying("TRYAGAIN later"));
  EXPECT_TRUE(worth_retrying("-TRYAGAIN\r\n"));
  EXPECT_FALSE(worth_retrying("ASKING is no redirect"));
  EXPECT_FALSE(did_not_happen("INDOUBT it may have run"));
  EXPECT_TRUE(did_not_happen("OOM no room") && !worth_retrying("OOM no room"));
}

TEST(Errors, RedirectsAreParsed) {
  const auto redirect = parse_redirect("-MOVED 12 [::1]:7000\r\n");
  ASSERT_TRUE(redirect);
  EXPECT_EQ(redirect->slot, 12);
  EXPECT_EQ(redirect->owner, (Address{"::1", 7000}));
  for (const char* bad : {"MOVED", "MOVED 1", "MOVED 16384 a:1", "MOVED 1 a", "ERR 1 a:1"})
    EXPECT_FALSE(parse_redirect(bad)) << bad;
}

}  // namespace
}  // namespace quorate::resp
