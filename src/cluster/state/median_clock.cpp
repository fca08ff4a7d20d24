#include "cluster/state/median_clock.h"

#include <algorithm>

namespace quorate::cluster {
namespace {

bool backs(Duration reading, Duration guess) { return std::chrono::abs(reading - guess) <= kToleratedError; }

}  // namespace

Duration corrected_time(Duration known, std::vector<Duration> readings, std::size_t hosts) {
  std::ranges::sort(readings);
  if (const std::size_t majority = hosts / 2 + 1; readings.size() >= majority) {
    const Duration moved = std::clamp(known, readings[readings.size() - majority], readings[majority - 1]);
    if (!clocks_agree(moved, known)) return moved;
  }
  // A node that hears no other must not follow its own clock, however slowly that strays.
  if (readings.size() < std::min<std::size_t>(hosts, 2)) return known;
  std::erase_if(readings, [&](Duration reading) { return !clocks_agree(reading, known); });
  if (readings.empty()) return known;
  // Of two middle readings, either may be the one that strays.
  return std::clamp(known, readings[(readings.size() - 1) / 2], readings[readings.size() / 2]);
}

std::optional<TimeBounds> bounds_of_median(const std::vector<TimeBounds>& readings, std::size_t hosts) {
  const std::size_t majority = hosts / 2 + 1;
  if (readings.size() < majority) return std::nullopt;
  std::vector<Duration> earliest, latest;
  for (const TimeBounds& reading : readings) {
    earliest.push_back(reading.earliest);
    latest.push_back(reading.latest);
  }
  std::ranges::sort(earliest, std::greater{});
  std::ranges::sort(latest);
  return TimeBounds{earliest[majority - 1], latest[majority - 1]};
}

Duration guessed_time(std::vector<Duration> readings, Duration own, std::optional<Duration> passed) {
  std::ranges::sort(readings);
  const Duration earlier = readings[(readings.size() - 1) / 2], later = readings[readings.size() / 2];
  if (!passed) return own <= earlier ? earlier : later;
  return earlier < *passed && *passed <= later ? later : earlier;
}

bool settles_median(std::vector<Duration> readings, std::size_t hosts) {
  std::ranges::sort(readings);
  const std::size_t majority = hosts / 2 + 1;
  return readings.size() > 1 && readings.size() >= majority &&
         readings[majority - 1] - readings[readings.size() - majority] <= kToleratedError;
}

bool half_back(Duration guess, const std::vector<Duration>& readings, std::size_t hosts) {
  const std::size_t backers =
      std::ranges::count_if(readings, [&](Duration each) { return backs(each, guess); });
  return 2 * backers > readings.size() && 2 * backers >= hosts;
}

bool can_tell_time(Duration guess, const std::vector<Duration>& readings, std::size_t hosts,
                   std::optional<Duration> passed) {
  if (readings.size() < 2) return false;
  if (readings.size() == hosts && (hosts > 2 || !passed)) return true;
  if (passed && guess < *passed) return false;
  const bool backed = half_back(guess, readings, hosts);
  return std::ranges::all_of(readings, [&](Duration reading) {
    return backs(reading, guess) ||
           (reading > guess ? backed : passed && reading < *passed && *passed <= guess);
  });
}

}  // namespace quorate::cluster
