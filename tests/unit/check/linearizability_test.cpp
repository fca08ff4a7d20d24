#include <gtest/gtest.h>

#include <algorithm>

#include "base/random.h"
#include "check/linearizability.h"
#include "check/model_commands.h"
#include "unit/check/histories.h"

namespace quorate::check {
namespace {

using Verdict = SearchResult::Verdict;

Verdict search(const std::vector<Operation>& history, const SearchOptions& options = {}) {
  Operations operations;
  for (const Operation& operation : history) operations.push_back(&operation);
  return linearize(operations, options).verdict;
}

bool accepted(const std::vector<Operation>& history) { return search(history) == Verdict::kLinearizable; }

TEST(Linearizability, ReadMustSeeAnAcknowledgedWrite) {
  EXPECT_TRUE(accepted({done(0, 5, {"SET", "k", "a"}, "OK"), done(4, 6, {"GET", "k"}, "nil")}));
  EXPECT_FALSE(accepted({done(0, 5, {"SET", "k", "a"}, "OK"), done(6, 7, {"GET", "k"}, "nil")}));
}

TEST(Linearizability, UnknownWriteHappensLateOrNeverButOnlyOnce) {
  const Operation charge = unknown(0, {"INCRBY", "k", "5"});
  EXPECT_TRUE(accepted({charge, done(10, 11, {"GET", "k"}, "nil")}));
  EXPECT_TRUE(accepted({charge, done(10, 11, {"GET", "k"}, "nil"), done(90, 91, {"GET", "k"}, "\"5\"")}));
  EXPECT_FALSE(accepted({charge, done(10, 11, {"GET", "k"}, "\"5\""), done(90, 91, {"GET", "k"}, "nil")}));
  EXPECT_FALSE(accepted({charge, done(10, 11, {"GET", "k"}, "\"10\"")}));
  EXPECT_FALSE(accepted({done(0, 1, {"GET", "k"}, "\"5\""), unknown(2, {"INCRBY", "k", "5"})}));
}

TEST(Linearizability, RefusedWriteNeverShows) {
  EXPECT_FALSE(accepted({refused(0, {"SET", "k", "a"}), done(5, 6, {"GET", "k"}, "\"a\"")}));
}

TEST(Linearizability, KeyExpiresOnTimeAndStaysGone) {
  const Operation hold = done(0, 10, {"SET", "k", "a", "PX", "100"}, "OK");
  const auto read = [](int at, const char* reply) { return done(at, at + 1, {"GET", "k"}, reply); };
  EXPECT_TRUE(accepted({hold, read(102, "\"a\""), read(105, "nil")}));
  EXPECT_FALSE(accepted({hold, read(90, "nil")}));
  EXPECT_FALSE(accepted({hold, read(120, "\"a\"")}));
  EXPECT_FALSE(accepted({hold, read(102, "nil"), read(105, "\"a\"")}));
  EXPECT_EQ(search({hold, read(150, "\"a\"")}, {.clock_error = 30ms}), Verdict::kLinearizable);
}

TEST(Linearizability, TransactionIsAllOrNothing) {
  Operation both = unknown(0, {"SET", "a", "1"});
  both.commands.push_back({"SET", "b", "1"});
  EXPECT_TRUE(accepted({both, done(5, 6, {"MGET", "a", "b"}, R"(["1", "1"])")}));
  EXPECT_FALSE(accepted({both, done(5, 6, {"MGET", "a", "b"}, R"(["1", nil])")}));
}

TEST(Linearizability, OnlyOneOfTwoWatchersWins) {
  const auto swap = [](const char* value) {
    Operation operation = done(0, 5, {kWatched, "k", "nil"}, "OK");
    operation.commands.push_back({"SET", "k", value});
    operation.replies.push_back("OK");
    return operation;
  };
  EXPECT_TRUE(accepted({swap("a")}));
  EXPECT_FALSE(accepted({swap("a"), swap("b")}));
}

TEST(Linearizability, OnceChargesOnce) {
  const Command charge = {"ONCE", "token", "1000", "INCRBY", "k", "5"};
  EXPECT_TRUE(
      accepted({done(0, 1, charge, "5"), done(2, 3, charge, "5"), done(4, 5, {"GET", "k"}, "\"5\"")}));
  EXPECT_FALSE(accepted({done(0, 1, charge, "5"), done(2, 3, charge, "10")}));
}

TEST(Linearizability, RunningOutOfStepsIsNoPass) {
  std::vector<Operation> history = {done(100, 101, {"GET", "k"}, "\"-1\"")};
  for (int i = 0; i < 20; ++i) history.push_back(unknown(i, {"INCRBY", "k", std::to_string(1 << i)}));
  EXPECT_EQ(search(history, {.most_steps = 1000}), Verdict::kGaveUp);
}

TEST(Linearizability, ManyReadsAtOnceDoNotExhaustTheSearch) {
  for (const Command& write : {Command{"SET", "k", "a"}, Command{"SET", "k", "a", "PX", "900"}}) {
    std::vector<Operation> history{done(0, 200, write, "OK"), done(1, 2, {"GET", "k"}, "nil")};
    for (int at = 1; at <= 40; ++at) history.push_back(done(at, 100, {"GET", "k"}, "\"a\""));
    history.push_back(done(50, 100, {"GET", "k"}, "nil"));
    EXPECT_EQ(search(history, {.most_steps = 100'000}), Verdict::kLinearizable);
    history.push_back(done(101, 102, {"GET", "k"}, "nil"));
    EXPECT_EQ(search(history, {.most_steps = 100'000}), Verdict::kNotLinearizable);
  }
}

// The definition itself: some subset of the unknown operations, in some order with all the answered ones.
bool exhaustively_linearizable(const std::vector<Operation>& history) {
  for (unsigned subset = 0; subset < 1U << history.size(); ++subset) {
    Operations order;
    bool allowed = true;
    for (std::size_t i = 0; i < history.size(); ++i) {
      const bool chosen = (subset >> i & 1) != 0;
      allowed &= history[i].outcome != (chosen ? Outcome::kRefused : Outcome::kDone);
      if (chosen) order.push_back(&history[i]);
    }
    if (!allowed) continue;
    do {
      std::vector<State> states(1);
      Instant last_sent;
      for (const Operation* operation : order) {
        last_sent = std::max(last_sent, operation->sent);
        if (operation->outcome == Outcome::kDone && operation->answered < last_sent) states.clear();
        std::vector<State> next;
        for (const State& state : states)
          std::ranges::move(successors(state, *operation, 0ms), back_inserter(next));
        states = std::move(next);
      }
      if (!states.empty()) return true;
    } while (std::next_permutation(order.begin(), order.end()));
  }
  return false;
}

// A run of a server that sometimes forgets a write, applies a refused one or answers outside the request.
std::vector<Operation> random_history(Random& random) {
  const std::vector<std::vector<Command>> families = {
      {{"SET", "k", "a"}, {"SET", "k", "b", "NX", "GET"}, {"GET", "k"}, {"GET", "k"}, {"DEL", "k"}},
      {{"INCRBY", "k", "1"}, {"INCRBY", "k", "2"}, {"GET", "k"}},
      {{"SET", "k", "a", "PX", "15"}, {"PERSIST", "k"}, {"GET", "k"}},
      {{"RPUSH", "k", "a"}, {"RPUSH", "k", "b"}, {"LPOP", "k"}, {"LRANGE", "k", "0", "-1"}},
      {{"SADD", "k", "a"}, {"SADD", "k", "b"}, {"SPOP", "k"}, {"SMEMBERS", "k"}},
  };
  const auto& family = families[random.below(families.size())];
  const auto spread = [&] { return static_cast<int>(random.below(25)) - 3; };
  std::vector<Operation> history;
  State state;
  for (int now = 100; now < 160; now += 10) {
    const Command& command = family[random.below(family.size())];
    const Outcome outcome = random.chance(0.65) ? Outcome::kDone : static_cast<Outcome>(1 + random.below(2));
    const int sent = now - spread();
    Operation operation = timed(sent, std::max(sent, now + spread()), outcome, command);
    State changed = state;
    Choices choices;
    Execution execution{changed, choices, operation.sent, operation.sent};
    operation.replies = {execute(execution, command)};
    if (random.chance(outcome == Outcome::kDone ? 0.8 : 0.5)) state = changed;
    history.push_back(operation);
  }
  return history;
}

TEST(Linearizability, AgreesWithExhaustiveSearch) {
  Random random(7);
  int good = 0;
  constexpr int kHistories = 5000;
  for (int i = 0; i < kHistories; ++i) {
    const std::vector<Operation> history = random_history(random);
    const bool expected = exhaustively_linearizable(history);
    ASSERT_EQ(search(history), expected ? Verdict::kLinearizable : Verdict::kNotLinearizable) << i;
    good += expected;
  }
  EXPECT_GT(good, kHistories / 5);
  EXPECT_LT(good, kHistories * 9 / 10);
}

}  // namespace
}  // namespace quorate::check
