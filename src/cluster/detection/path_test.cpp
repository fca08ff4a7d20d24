#include "cluster/detection/path_test.h"

#include <fmt/core.h>

#include <algorithm>
#include <ranges>

#include "replication/health/slow_bar.h"

namespace quorate::cluster {
namespace {

// Echoes are judged in groups, so that scattered losses weigh more than one stall that delays as many.
constexpr std::size_t kGroup = 6;
constexpr std::size_t kGroupsToConvict = 6;
constexpr std::size_t kGroupsToAcquit = 8;
constexpr std::size_t kOdds = 8;
constexpr std::size_t kFewLosses = 3;
constexpr std::size_t kLossesToConvict = 12;
constexpr std::size_t kGapsToConvict = 6;
constexpr Duration kOvertakenBy = 50ms;
// Longer than a slice of the stream, since the noise of both ends adds up, and a hand-over costs more than a
// drop.
constexpr Duration kSteadySlice = 30ms;
constexpr Duration kLately = 400ms;
constexpr Duration kLongest = 1min;

}  // namespace

std::size_t PathTest::send(Instant now) {
  echoes_.push_back({now});
  return echoes_.size() - 1;
}

void PathTest::answered(Path path, std::size_t number, Instant now) {
  if (number >= echoes_.size()) return;
  echoes_[number].answered[path] = std::min(echoes_[number].answered[path], now);
  first_answer_[path] = std::min(first_answer_[path], now);
}

bool PathTest::spotless(Instant now) const {
  return answers(kSuspect) && late_groups(kSuspect, control_bar(now), {}, now) == 0;
}

bool PathTest::drops() const {
  const auto lost = [](const Echo& echo) { return echo.answered[kSuspect] == kNever; };
  return 10 * std::ranges::count_if(echoes_, lost) > std::ssize(echoes_);
}

std::pair<std::size_t, std::size_t> PathTest::skipped() const {
  Instant answered{};
  for (const Echo& echo : echoes_) {
    if (echo.answered[kSuspect] != kNever) answered = echo.sent;
  }
  std::size_t due = 0;
  std::size_t lost = 0;
  for (; due < echoes_.size() && echoes_[due].sent + kOvertakenBy < answered; ++due)
    lost += echoes_[due].answered[kSuspect] == kNever;
  return {lost, due};
}

std::size_t PathTest::gaps(Path path) const {
  std::size_t count = 0;
  for (std::size_t next = 1; next < echoes_.size(); ++next)
    count += echoes_[next - 1].answered[path] == kNever && echoes_[next].answered[path] != kNever;
  return count;
}

bool PathTest::both_lose() const {
  const std::size_t suspect = gaps(kSuspect), control = gaps(kControl);
  return suspect > 0 && 4 * std::min(suspect, control) >= std::max(suspect, control);
}

// Loss needs no bar, and so no wait for an echo to cross one. Were both paths alike, the odds of this would
// be one in 4,000.
bool PathTest::loses_far_more(Instant now) const {
  const Duration limit = std::max(control_bar(now), 4 * quickest());
  const auto lost = [&](Path path) {
    return static_cast<std::size_t>(std::ranges::count_if(
        echoes_, [&](const Echo& echo) { return echo.answered[path] == kNever && now - echo.sent > limit; }));
  };
  // The answers that a stall held up overtake each other, which leaves gaps for a moment.
  const Duration moment = control_bar(now);
  const auto just_released = [&](const Echo& echo) {
    return echo.answered[kSuspect] != kNever && echo.answered[kSuspect] > now - moment &&
           echo.wait(kSuspect, now) > moment;
  };
  const auto passing = static_cast<std::size_t>(std::ranges::count_if(echoes_, just_released));
  return gaps(kSuspect) >= kGapsToConvict + passing && 5 * lost(kSuspect) >= echoes_.size() &&
         lost(kSuspect) >= kLossesToConvict + kOdds * lost(kControl);
}

bool PathTest::skips() const {
  const auto [lost, due] = skipped();
  return (lost >= kFewLosses && 10 * lost > due) || (gaps(kSuspect) >= kGapsToConvict && drops());
}

Duration PathTest::quickest() const {
  if (!answers(kSuspect)) return {};
  Duration least = Duration::max();
  for (const Echo& echo : echoes_) {
    if (echo.answered[kSuspect] != kNever) least = std::min(least, echo.answered[kSuspect] - echo.sent);
  }
  return least;
}

Duration PathTest::percentile(Path path, std::size_t percent, Instant now) const {
  std::vector<Duration> waits;
  for (const Echo& echo : echoes_) waits.push_back(echo.wait(path, now));
  const auto wanted = waits.begin() + static_cast<std::ptrdiff_t>(waits.size() * percent / 100);
  std::ranges::nth_element(waits, wanted);
  return *wanted;
}

Duration PathTest::control_bar(Instant now) const {
  return replication::slow_bar(percentile(kControl, 90, now), margin_);
}

// A percentile of the longest waits in each group. The suspect's unanswered echoes are left out, as they may
// be lost.
Duration PathTest::over_groups(Path path, int percent, Duration span, Instant now) const {
  std::vector<Duration> waits;
  std::size_t count = 0;
  Instant newest{};
  for (const Echo& echo : echoes_ | std::views::reverse) {
    if (path == kSuspect && echo.answered[path] == kNever) continue;
    newest = std::max(newest, echo.sent);
    if (echo.sent + span < newest) break;
    if (count++ % kGroup == 0) waits.emplace_back();
    waits.back() = std::max(waits.back(), echo.wait(path, now));
  }
  if (waits.empty()) return {};
  const auto wanted = waits.begin() + std::ssize(waits) * percent / 100;
  std::ranges::nth_element(waits, wanted);
  return *wanted;
}

// The floor comes from the shard's recent delays, so noise raises it, and so does a sickness that has lasted.
// But a sound machine's queues empty now and then.
std::optional<Duration> PathTest::steadily_slow(Instant now) const {
  for (const replication::SteadyTest& test : replication::kSteadyTests) {
    const Duration span = kSteadySlice * static_cast<int>(test.slices);
    // Stalls that strike all machines alike may touch most of a few groups by chance, but seldom every one.
    const int suspect_percent = test.contrast > 0 ? 0 : 25;
    const auto slower = [&](Duration over, int control_percent) {
      return over_groups(kSuspect, suspect_percent, over, now) >
             test.bar(over_groups(kControl, control_percent, over, now), margin_);
    };
    if ((host_is_slow_ || !test.if_host_is_slow) && first_answer_[kSuspect] <= now - span &&
        slower(span, 50) && slower(span / 4, 25))
      return span;
  }
  return std::nullopt;
}

// This needs no floor either, since noise does not strike one machine again and again, and spare another.
std::optional<replication::Stalls::Stutter> PathTest::stutter(Instant now) const {
  replication::Stalls stalls;
  for (const Echo& echo : echoes_) {
    if (echo.answered[kSuspect] != kNever) stalls.observe(echo.sent, echo.wait(kSuspect, now));
  }
  const auto found = stalls.stutter(now);
  const bool alone = found && over_groups(kSuspect, 50, found->span, now) >
                                  replication::slow_bar(over_groups(kControl, 75, found->span, now), margin_);
  return alone ? found : std::nullopt;
}

Duration PathTest::bar(Instant now) const { return std::max(control_bar(now), floor_); }

bool PathTest::looks_worse(Instant now) const {
  if (over_groups(kSuspect, 25, kLately, now) > margin_ + over_groups(kControl, 25, kLongest, now) * 3 / 2)
    return true;
  const Duration limit = control_bar(now);
  const std::size_t suspect = late_groups(kSuspect, limit, {}, now);
  return suspect * 4 * kGroup >= echoes_.size() && suspect >= kOdds * late_groups(kControl, limit, {}, now);
}

bool PathTest::exhausted(Instant now) const {
  return echoes_.size() >= kMaxEchoes || (echoes_.size() >= kUsualEchoes && !looks_worse(now));
}

std::size_t PathTest::late_groups(Path path, Duration bar, Instant since, Instant now) const {
  std::size_t groups = 0;
  for (std::size_t number = 0; number < echoes_.size(); ++number) {
    if (echoes_[number].sent < since || echoes_[number].wait(path, now) <= bar) continue;
    ++groups;
    number += kGroup - 1 - number % kGroup;
  }
  return groups;
}

PathTest::Finding PathTest::judge(Instant now) const {
  if (echoes_.size() > kLossesToConvict && loses_far_more(now)) return Finding::kWorse;
  if (echoes_.size() < kGroupsToConvict * kGroup) return Finding::kOpen;
  const Duration limit = bar(now);
  // A younger echo cannot be late yet.
  const auto old_enough = [&](const Echo& echo) { return now - echo.sent > limit; };
  const auto groups = static_cast<std::size_t>(std::ranges::count_if(echoes_, old_enough)) / kGroup;
  const std::size_t suspect = late_groups(kSuspect, limit, {}, now);
  const std::size_t control = late_groups(kControl, limit, {}, now);
  // One stall, however long, is over by the next answer. A node that never answers is for the detector.
  Instant stall_ended = kNever;
  const auto prompt = [&](const Echo& echo) { return echo.wait(kSuspect, now) <= limit; };
  for (const Echo& echo : echoes_ | std::views::drop_while(prompt))
    stall_ended = std::min(stall_ended, echo.answered[kSuspect]);
  const bool goes_on = late_groups(kSuspect, limit, stall_ended, now) >= 2;
  // Slight loss everywhere often gives one path half a dozen late groups by chance, but not nearly all of
  // them.
  const bool nearly_all = suspect >= kGroupsToConvict && suspect * 5 >= groups * 4;
  const bool many = suspect >= 2 * kGroupsToConvict && suspect * 3 >= groups;
  // A sound machine's queues swell for a moment, and then some of its echoes cross the bar.
  const auto late =
      std::ranges::count_if(echoes_, [&](const Echo& echo) { return echo.wait(kSuspect, now) > limit; });
  const bool plain = 2 * static_cast<std::size_t>(late) > groups * kGroup || skipped().first >= kFewLosses ||
                     echoes_.size() >= kUsualEchoes;
  if ((goes_on && plain && (nearly_all || many) && suspect >= kOdds * control) || steadily_slow(now) ||
      stutter(now))
    return Finding::kWorse;
  const bool acquitted = groups >= kGroupsToAcquit && suspect <= control && !looks_worse(now);
  return acquitted ? Finding::kNoWorse : Finding::kOpen;
}

std::string PathTest::describe(Instant now) const {
  if (const auto found = stutter(now)) return found->describe();
  if (const std::optional<Duration> span = steadily_slow(now)) {
    return fmt::format("its answers often took {} ms, where a replica took {} ms",
                       to_millis(over_groups(kSuspect, 25, *span, now)),
                       to_millis(over_groups(kControl, 50, *span, now)));
  }
  const Duration limit = loses_far_more(now) ? control_bar(now) : bar(now);
  const auto late = [&](Path path) {
    return std::ranges::count_if(echoes_, [&](const Echo& echo) { return echo.wait(path, now) > limit; });
  };
  return fmt::format("{} of {} probes to it were lost or took over {} ms, against {} to another replica",
                     late(kSuspect), echoes_.size(), to_millis(limit), late(kControl));
}

}  // namespace quorate::cluster
