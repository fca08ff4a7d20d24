#include "commands/arguments.h"

#include <gtest/gtest.h>

#include <cmath>

namespace quorate::commands {
namespace {

TEST(Arguments, IntegersAreCanonical) {
  EXPECT_EQ(parse_integer("0"), 0);
  EXPECT_EQ(parse_integer("-9223372036854775808"), INT64_MIN);
  for (const char* text : {"", "-", "-0", "01", "+1", " 1", "1 ", "1.0", "9223372036854775808"}) {
    EXPECT_EQ(parse_integer(text), std::nullopt) << text;
  }
}

TEST(Arguments, DoublesIncludeInfinityButNotOverflow) {
  EXPECT_EQ(parse_double("+1.5e1"), 15);
  EXPECT_EQ(parse_double("-inf"), -INFINITY);
  for (const char* text : {"", "nan", " 1", "1x", "1e999", "1e-999"})
    EXPECT_EQ(parse_double(text), std::nullopt) << text;
  EXPECT_EQ(format_long_double(10.5L), "10.5");
  EXPECT_EQ(format_long_double(-0.0L), "0");
}

TEST(Arguments, GlobsMatchWithoutBlowingUp) {
  EXPECT_TRUE(glob_match("h?l*[a-p]\\*", "hello*"));
  EXPECT_TRUE(glob_match("**", ""));
  EXPECT_TRUE(glob_match("A[^b]", "ac", true));
  EXPECT_FALSE(glob_match("a[^b]", "ab"));
  EXPECT_FALSE(glob_match("a[", "ab"));
  std::string stars;
  for (int i = 0; i < 100; ++i) stars += "a*";
  EXPECT_FALSE(glob_match(stars + "b", std::string(1000, 'a')));
}

}  // namespace
}  // namespace quorate::commands
