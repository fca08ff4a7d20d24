#include "cluster/state/median_clock.h"

#include <algorithm>

namespace quorate::cluster {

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

bool can_tell_time(Duration guess, const std::vector<Duration>& readings, std::size_t hosts,
                   std::optional<Duration> passed) {
  if (readings.size() < 2) return false;
  if (readings.size() == hosts && (hosts > 2 || !passed)) return true;
  const auto backs = [&](Duration reading) { return std::chrono::abs(reading - guess) <= kToleratedError; };
  const bool most_back_it = 2 * std::ranges::count_if(readings, backs) > std::ssize(readings);
  return std::ranges::all_of(readings, [&](Duration reading) {
    return backs(reading) ||
           (reading > guess ? most_back_it : passed && reading < *passed && *passed <= guess);
  });
}

}  // namespace quorate::cluster
