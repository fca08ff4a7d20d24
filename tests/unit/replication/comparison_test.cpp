#include "replication/comparison.h"

#include <gtest/gtest.h>

#include <array>
#include <deque>
#include <functional>

namespace quorate::replication {
namespace {

// A primary that seals a write every millisecond, and two followers whose delays a test sets.
class ComparisonTest : public testing::Test {
 protected:
  struct Follower {
    Member member;
    std::function<Duration()> link = [] { return 200us; };
    Duration disk{};
    std::deque<std::pair<Instant, Round>> rounds, syncs;
    Progress progress;
  };

  ComparisonTest() {
    for (const Follower& each : followers) comparison.watch(each.member, true, true, now);
    run(2s);
  }

  // Runs for that long, or until the first eviction. Returns how long it ran.
  Duration run(Duration span) {
    const Instant start = now;
    for (verdicts = {}; now < start + span && verdicts.evictions.empty(); now += 100us) {
      if (now.time_since_epoch() % 1ms == 0us) seal();
      for (Follower& follower : followers) answer(follower);
      if (now >= comparison.due()) comparison.judge(1, probation, verdicts, now);
    }
    return now - start;
  }

  void seal() {
    round = round.next();
    comparison.commands_ran();
    comparison.sealed({round, Offset(round.value)}, now);
    comparison.own_disk_synced(Offset(round.value), now);
    for (Follower& follower : followers) {
      follower.rounds.emplace_back(now + follower.link(), round);
      follower.syncs.emplace_back(follower.rounds.back().first + follower.disk, round);
    }
  }

  void answer(Follower& follower) {
    auto& [member, link, disk, rounds, syncs, progress] = follower;
    const std::size_t owed = rounds.size() + syncs.size();
    for (; !rounds.empty() && rounds.front().first <= now; rounds.pop_front())
      progress.confirmed = rounds.front().second;
    for (; !syncs.empty() && syncs.front().first <= now; syncs.pop_front())
      progress.durable = Offset(syncs.front().second.value);
    if (rounds.size() + syncs.size() < owed) comparison.heard(member.copy, progress, false, now);
  }

  void stall(Follower& follower, Duration length) {
    follower.link = [this, until = now + length] { return std::max<Duration>(until - now, 200us); };
  }

  const Timing timing;
  Instant now{1h};
  Round round;
  Comparison comparison{timing, now};
  Probation probation{timing};
  Verdicts verdicts;
  std::array<Follower, 2> followers{{{{CopyId(2), NodeId{{2}}}}, {{CopyId(3), NodeId{{3}}}}}};
  Follower& sick = followers[0];
  Follower& other = followers[1];
};

TEST_F(ComparisonTest, ASilentFollowerIsReportedAndThenEvicted) {
  stall(sick, 1s);
  EXPECT_LE(run(1s), timing.silence_limit + 2ms);
  EXPECT_EQ(verdicts.quiet.at(0).node, sick.member.node);
  EXPECT_EQ(verdicts.evictions.at(0).copy, sick.member.copy);
  EXPECT_EQ(verdicts.evictions.at(0).early, Symptom::kNoAnswers);
}

TEST_F(ComparisonTest, StallsThatCameToNothingLengthenTheWait) {
  stall(other, 40ms);
  run(100ms);
  stall(sick, 120ms);
  run(1s);
  EXPECT_TRUE(verdicts.evictions.empty());
}

TEST_F(ComparisonTest, ASteadyDelayIsFoundThoughAnswersKeepComing) {
  sick.link = [] { return 20ms; };
  EXPECT_LE(run(1s), 300ms);
  EXPECT_EQ(verdicts.evictions.at(0).early, Symptom::kLateAnswers);
}

TEST_F(ComparisonTest, ASlowDiskIsNamed) {
  sick.disk = 30ms;
  EXPECT_LE(run(1s), 300ms);
  EXPECT_EQ(verdicts.evictions.at(0).early, Symptom::kSlowDisk);
}

TEST_F(ComparisonTest, BriefStallsCountOnlyIfTheyKeepComing) {
  sick.link = [this]() -> Duration { return round.value % 50 == 0 ? 10ms : 200us; };
  EXPECT_GT(run(3s), 300ms);
  EXPECT_EQ(verdicts.evictions.at(0).early, Symptom::kLateAnswers);
}

TEST_F(ComparisonTest, WhenAllAreLateOnlyAMuchWorseOneIsEvicted) {
  sick.link = [] { return 40ms; };
  other.link = [] { return 30ms; };
  run(5s);
  EXPECT_TRUE(verdicts.evictions.empty());

  sick.link = [] { return 300ms; };
  run(2s);
  EXPECT_EQ(verdicts.evictions.at(0).copy, sick.member.copy);
}

TEST(SelfDoubt, AsksEverMoreSeldomWhileNothingChanges) {
  const Timing timing;
  SelfDoubt doubt(timing);
  unsigned requests = 0;
  Instant now{1h};
  for (; now < Instant(1h + 2min); now += timing.slice)
    requests += doubt.observe(20ms, false, now).has_value();
  EXPECT_GE(requests, 5);
  EXPECT_LE(requests, 10);
  EXPECT_EQ(doubt.observe(100ms, true, now), Symptom::kNoAnswers);
}

TEST_F(ComparisonTest, ProbationPassesOnlyWhileTheCopyKeepsPace) {
  comparison.watch(sick.member, true, false, now);
  probation.begin(sick.member.node, true, now);
  sick.link = [] { return 20ms; };
  run(5s);
  EXPECT_TRUE(probation.bars(sick.member.node));

  sick.link = other.link;
  run(timing.first_probation - 50ms);
  EXPECT_TRUE(probation.bars(sick.member.node));
  run(150ms);
  EXPECT_FALSE(probation.bars(sick.member.node));
}

}  // namespace
}  // namespace quorate::replication
