#include "replication/eviction_policy.h"

#include <gtest/gtest.h>

#include <array>
#include <cstdio>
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
    policy.view_changed({.in_sync = {sick.member, other.member}, .min_copies = 2}, now);
    for (const Follower& each : followers) policy.linked(each.member, now);
    run(2s);
  }

  // Runs for that long, or until the first eviction. Returns how long it ran.
  Duration run(Duration span) {
    const Instant start = now;
    for (verdicts = {}; now < start + span && verdicts.evictions.empty(); now += 100us) {
      if (now.time_since_epoch() % 1ms == 0us) seal();
      for (Follower& follower : followers) answer(follower);
      if (now >= policy.due()) judge();
    }
    return now - start;
  }

  void judge() {
    if (own_wait > 0us) policy.waited(waits = {waits.total + own_wait, waits.count + 1}, now);
    verdicts = policy.judge(now);
    std::erase_if(verdicts.evictions,
                  [&](const auto& eviction) { return eviction.if_host_is_slow && !host_is_slow; });
    quiet_reports += verdicts.quiet.size();
  }

  // Each follower takes 8 ms, and 60 ms in a fifth of the time.
  void begin_noise(Duration more_for_the_sick = {}) {
    const auto noise = [this](Duration phase) {
      return (now.time_since_epoch() + phase) % 500ms < 100ms ? 60ms : 8ms;
    };
    sick.link = [=] { return noise(0ms) + more_for_the_sick; };
    other.link = [=] { return noise(30ms); };
  }

  void seal() {
    round = round.next();
    policy.commands_ran();
    policy.sealed({round, Offset(round.value)}, now);
    policy.own_disk_synced(Offset(round.value), now);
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
    if (rounds.size() + syncs.size() < owed) policy.acknowledged(member.copy, progress, {}, now);
  }

  void stall(Follower& follower, Duration length) {
    follower.link = [this, until = now + length] { return std::max<Duration>(until - now, 200us); };
  }

  void stutter(Follower& follower, Duration length, Duration every) {
    follower.link = [=, this, since = now] {
      return std::max<Duration>(length - (now - since) % every, 200us);
    };
  }

  // That raises the bar to 130 ms, though nearly every answer is prompt.
  void stall_both_now_and_then() {
    for (Follower& follower : followers) stutter(follower, 30ms, 700ms);
    ASSERT_EQ(run(8s), 8s);
  }

  const Timing timing;
  Instant now{1h};
  Round round;
  EvictionPolicy policy{timing, now};
  Duration own_wait{};  // For a processor, before each turn.
  ProcessorWaits waits;
  bool host_is_slow = false;
  std::size_t quiet_reports = 0;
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

TEST(SelfDoubt, BriefTroublesDoNotSilenceOneThatLasts) {
  const Timing timing;
  SelfDoubt doubt(timing);
  Instant now{1h};
  const auto requests = [&](Duration wait, Duration span) {
    unsigned count = 0;
    for (const Instant end = now + span; now < end; now += timing.slice)
      count += doubt.observe(wait, false, now).has_value();
    return count;
  };
  unsigned brief = 0;
  for (int troubles = 0; troubles < 20; ++troubles) {
    brief += requests(40ms, 150ms);
    brief += requests(1ms, 500ms);
  }
  EXPECT_LE(brief, 6);
  EXPECT_EQ(requests(40ms, 350ms), 1);
}

TEST_F(ComparisonTest, ProbationPassesOnlyWhileTheCopyKeepsPace) {
  policy.view_changed({.in_sync = {other.member}, .min_copies = 2, .sidelined = {sick.member.node}}, now);
  sick.link = [] { return 20ms; };
  run(5s);
  EXPECT_FALSE(policy.may_admit(sick.member, now));

  sick.link = other.link;
  run(timing.first_probation - 50ms);
  EXPECT_FALSE(policy.may_admit(sick.member, now));
  run(150ms);
  EXPECT_TRUE(policy.may_admit(sick.member, now));
}

TEST_F(ComparisonTest, ASteadyDelayIsFoundAmidNoiseThatIsWorseAndTheCopyStaysOut) {
  begin_noise();
  ASSERT_EQ(run(8s), 8s);
  begin_noise(25ms);
  ASSERT_LE(run(10s), 3200ms);
  double took = 0, other_took = 0;
  ASSERT_EQ(std::sscanf(verdicts.evictions.at(0).reason.c_str(),
                        "its answers often took %lf ms, where another replica took %lf", &took, &other_took),
            2);
  EXPECT_GT(took, 5 + 2 * other_took);

  policy.left(sick.member.copy, now);
  policy.view_changed({.in_sync = {other.member}, .min_copies = 2}, now);
  run(10s);
  EXPECT_FALSE(policy.may_admit(sick.member, now));
}

TEST_F(ComparisonTest, AnotherShardsFindingAboutItsHostShortensThat) {
  host_is_slow = true;
  begin_noise();
  ASSERT_EQ(run(8s), 8s);
  begin_noise(25ms);
  EXPECT_LE(run(10s), 900ms);
}

TEST_F(ComparisonTest, AStarvedPrimaryComparesNothingButReportsSilenceAndKeepsItsDeadline) {
  own_wait = 30ms;
  sick.link = [] { return 300ms; };
  EXPECT_EQ(run(5s), 5s);
  quiet_reports = 0;
  stall(sick, 10s);
  EXPECT_LE(run(5s), 300ms + timing.evict_after + timing.judge_every);
  EXPECT_EQ(verdicts.evictions.at(0).early, std::nullopt);
  EXPECT_GT(quiet_reports, 0);
}

TEST_F(ComparisonTest, AShardThatNeedsOneCopyEndsOneProbation) {
  policy.view_changed({.min_copies = 2, .sidelined = {sick.member.node, other.member.node}}, now);
  ASSERT_TRUE(policy.may_admit(other.member, now));
  policy.began_admission(other.member.copy, now);
  EXPECT_FALSE(policy.may_admit(sick.member, now));
  policy.left(other.member.copy, now);
  EXPECT_TRUE(policy.may_admit(sick.member, now));
}

TEST_F(ComparisonTest, AStutterBelowTheBarIsFoundByItsFourthStall) {
  stall_both_now_and_then();
  stutter(sick, 80ms, 100ms);
  ASSERT_LE(run(5s), 400ms + timing.slice);
  EXPECT_EQ(verdicts.evictions.at(0).copy, sick.member.copy);
}

TEST_F(ComparisonTest, APlainDelayBelowTheBarIsFoundWithinASecond) {
  stall_both_now_and_then();
  sick.link = [] { return 20ms; };
  ASSERT_LE(run(5s), 600ms);
  EXPECT_EQ(verdicts.evictions.at(0).copy, sick.member.copy);
}

TEST_F(ComparisonTest, StallsThatAreSeldomOrSharedAreNoStutter) {
  stall_both_now_and_then();
  stutter(sick, 80ms, 400ms);
  EXPECT_EQ(run(5s), 5s);
  stutter(sick, 80ms, 100ms);
  stutter(other, 80ms, 110ms);
  EXPECT_EQ(run(5s), 5s) << verdicts.evictions.at(0).reason;
}

TEST_F(ComparisonTest, ThePrimarysOwnStallEndsNoProbation) {
  policy.view_changed({.in_sync = {other.member}, .min_copies = 2, .sidelined = {sick.member.node}}, now);
  seal();
  now += 220ms;
  answer(sick);  // The other's answer is waiting too.
  EXPECT_FALSE(policy.may_admit(sick.member, now));
  judge();
  EXPECT_FALSE(policy.may_admit(sick.member, now));

  sick.link = [] { return 20ms; };
  stall(other, 1s);
  run(220ms);
  EXPECT_TRUE(policy.may_admit(sick.member, now));
}

TEST_F(ComparisonTest, ACopyThatAddsLittleToTheNoiseStaysThoughItsHostIsSlow) {
  host_is_slow = true;
  const auto noise = [this] { return now.time_since_epoch() % 500ms < 50ms ? 30ms : 3ms; };
  sick.link = other.link = noise;
  ASSERT_EQ(run(8s), 8s);
  sick.link = [=] { return noise() + 11ms; };
  EXPECT_EQ(run(10s), 10s);
}

}  // namespace
}  // namespace quorate::replication
