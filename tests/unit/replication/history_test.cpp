#include "replication/history.h"

#include <gtest/gtest.h>

namespace quorate::replication {
namespace {

History history(std::initializer_list<std::pair<std::uint64_t, std::uint64_t>> eras) {
  History made;
  for (const auto& [tenure, start] : eras) made.begin(Tenure(tenure), CopyId(tenure), {start});
  return made;
}

TEST(History, SharesUpToWhereTheNextTenureBegan) {
  const History primary = history({{1, 0}, {3, 100}});
  EXPECT_EQ(primary.shared({150}, history({{1, 0}}), {90}).value, 90);
  EXPECT_EQ(primary.shared({150}, history({{1, 0}}), {120}).value, 100);
  EXPECT_EQ(primary.shared({150}, history({{1, 0}, {2, 80}}), {120}).value, 80);
  EXPECT_EQ(primary.shared({150}, primary, {120}).value, 120);
  EXPECT_EQ(primary.shared({150}, primary, {60}).value, 60);
}

TEST(History, SharesNothingWithAStranger) {
  EXPECT_EQ(history({{1, 0}}).shared({50}, history({{2, 0}}), {50}).value, 0);
  History recovered;
  recovered.begin(Tenure(1), CopyId(9), {});
  EXPECT_EQ(history({{1, 0}}).shared({50}, recovered, {50}).value, 0);
}

TEST(History, PositionNamesTheTenureOfTheLastByte) {
  const History both = history({{1, 0}, {3, 100}});
  EXPECT_EQ(both.position({100}).tenure.value, 1);
  EXPECT_EQ(both.position({101}).tenure.value, 3);
}

}  // namespace
}  // namespace quorate::replication
