#include "cluster/state/labels.h"

#include <gtest/gtest.h>

namespace quorate::cluster {
namespace {

TEST(Labels, CasePunctuationAndLeadingZerosMeanNothing) {
  for (const char* typed :
       {"RACK-1", "rack1", "Rack_01", "\"rack 1\"", "rack\u00a01", "rack\u20131", "rack-1\u200b"})
    EXPECT_EQ(label_key(typed), label_key("rack-1")) << typed;
  EXPECT_EQ(label_key("ZÜRICH"), label_key("Zürich"));
}

TEST(Labels, WordsAndNumbersStayApart) {
  for (const auto& [one, other] : {std::pair("r1-1", "r11"),
                                   {"r10", "r1"},
                                   {"r0", "r"},
                                   {"10.0.1.11", "10.0.11.1"},
                                   {"東", "西"},
                                   {"a", "b"}})
    EXPECT_NE(label_key(one), label_key(other)) << one;
}

}  // namespace
}  // namespace quorate::cluster
