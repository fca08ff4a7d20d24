#include <gtest/gtest.h>

#include "check/promises.h"
#include "unit/check/histories.h"

namespace quorate::check {
namespace {

History ledger_ending_with(const std::string& entries) {
  return {.ledger = {done(0, 1, {"HSET", "l", "1", "1"}, "1"), unknown(2, {"HSET", "l", "2", "1"}),
                     refused(4, {"HSET", "l", "3", "1"}), done(9, 10, {"HKEYS", "l"}, entries)}};
}

TEST(Ledger, HoldsAcknowledgedEntriesAndPerhapsUnknownOnes) {
  EXPECT_TRUE(check_ledgers(ledger_ending_with(R"(["1"])")).empty());
  EXPECT_TRUE(check_ledgers(ledger_ending_with(R"(["2", "1"])")).empty());
  EXPECT_EQ(check_ledgers(ledger_ending_with(R"(["2"])")).at(0).promise, "acknowledged writes");
  EXPECT_EQ(check_ledgers(ledger_ending_with(R"(["1", "3"])")).at(0).promise, "refused writes");
  EXPECT_EQ(check_ledgers(ledger_ending_with(R"(["1", "4"])")).at(0).promise, "refused writes");
}

TEST(Ledger, MustBeReadAtTheEnd) {
  History history = ledger_ending_with("[]");
  history.ledger.pop_back();
  EXPECT_EQ(check_ledgers(history).size(), 1U);
}

TEST(Pipelines, NothingRunsBehindARefusal) {
  History history = ledger_ending_with(R"(["1"])");
  history.ledger[2].behind_refusal = true;
  EXPECT_TRUE(check_pipelines(history).empty());
  history.ledger[0].behind_refusal = true;
  EXPECT_EQ(check_pipelines(history).size(), 1U);
}

Operation fenced(int sent, int answered, const char* node, int epoch) {
  Operation operation = done(sent, answered, {"GET", "k"}, "nil");
  operation.fence = Fence{node, epoch};
  return operation;
}

TEST(Fences, OneNodeAnEpochAndNoGoingBack) {
  const auto broken = [](const Operation& first, const Operation& second) {
    return !check_fences({.operations = {first}, .ledger = {second}}).empty();
  };
  EXPECT_FALSE(broken(fenced(0, 1, "a", 1), fenced(2, 3, "b", 2)));
  EXPECT_FALSE(broken(fenced(0, 3, "b", 2), fenced(2, 4, "a", 1)));
  EXPECT_TRUE(broken(fenced(0, 1, "a", 1), fenced(2, 3, "b", 1)));
  EXPECT_TRUE(broken(fenced(0, 1, "b", 2), fenced(2, 3, "a", 1)));
}

TEST(Evidence, MarksTheReplyThatNoOrderExplains) {
  const History history{.operations = {done(0, 1, {"SET", "k", "a"}, "OK"), done(2, 3, {"GET", "k"}, "nil")}};
  EXPECT_EQ(check_linearizable(history, {}).at(0).evidence.at(1), "> 0.002000 0.003000  done GET k -> nil");
}

TEST(Outages, CountTheEdgesOfTheWindow) {
  const std::vector<Instant> acknowledged = {Instant(10ms), Instant(20ms), Instant(50ms)};
  EXPECT_EQ(longest_outage(acknowledged, Instant(0ms), Instant(60ms)).length(), 30ms);
  EXPECT_EQ(longest_outage(acknowledged, Instant(0ms), Instant(99ms)).length(), 49ms);
  EXPECT_EQ(longest_outage(acknowledged, Instant(25ms), Instant(40ms)).length(), 15ms);
  EXPECT_EQ(longest_outage({}, Instant(0ms), Instant(5ms)).length(), 5ms);
}

}  // namespace
}  // namespace quorate::check
