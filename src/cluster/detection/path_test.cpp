#include "cluster/detection/path_test.h"

#include <fmt/core.h>

#include <algorithm>

#include "replication/slow_bar.h"

namespace quorate::cluster {
namespace {

// Echoes are judged in groups, so that scattered losses weigh more than one stall that delays as many.
constexpr std::size_t kGroup = 6;
constexpr std::size_t kGroupsToConvict = 6;
constexpr std::size_t kGroupsToAcquit = 8;
constexpr std::size_t kOdds = 8;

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

Duration PathTest::control_bar(Instant now) const {
  std::vector<Duration> waits;
  for (const Echo& echo : echoes_) waits.push_back(echo.wait(kControl, now));
  const auto usual = waits.begin() + static_cast<std::ptrdiff_t>(waits.size() * 9 / 10);
  std::ranges::nth_element(waits, usual);
  return replication::slow_bar(*usual, margin_);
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
  if (echoes_.size() < kGroupsToConvict * kGroup) return Finding::kOpen;
  const Duration limit = bar(now);
  // A younger echo cannot be late yet.
  const auto old_enough = [&](const Echo& echo) { return now - echo.sent > limit; };
  const auto groups = static_cast<std::size_t>(std::ranges::count_if(echoes_, old_enough)) / kGroup;
  const std::size_t suspect = late_groups(kSuspect, limit, {}, now);
  const std::size_t control = late_groups(kControl, limit, {}, now);
  // One stall, however long, is over by the first answer. A node that never answers is for the detector.
  const bool goes_on = late_groups(kSuspect, limit, first_answer_[kSuspect], now) >= 2;
  // Slight loss everywhere often gives one path half a dozen late groups by chance, but not nearly all of
  // them.
  const bool nearly_all = suspect >= kGroupsToConvict && suspect * 5 >= groups * 4;
  const bool many = suspect >= 2 * kGroupsToConvict && suspect * 3 >= groups;
  if (goes_on && (nearly_all || many) && suspect >= kOdds * control) return Finding::kWorse;
  return groups >= kGroupsToAcquit && suspect <= control ? Finding::kNoWorse : Finding::kOpen;
}

std::string PathTest::describe(Instant now) const {
  const Duration limit = bar(now);
  const auto late = [&](Path path) {
    return std::ranges::count_if(echoes_, [&](const Echo& echo) { return echo.wait(path, now) > limit; });
  };
  return fmt::format("{} of {} probes to it were lost or took over {} ms, against {} to a replica",
                     late(kSuspect), echoes_.size(), to_millis(limit), late(kControl));
}

}  // namespace quorate::cluster
