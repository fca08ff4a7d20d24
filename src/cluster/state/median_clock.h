// What the readings of some hosts' clocks say of the median of all. Each time here is an offset from one
// node's monotonic clock, so readings that were taken at different moments compare.
#pragma once

#include <cstddef>
#include <optional>
#include <vector>

#include "base/time.h"

namespace quorate::cluster {

inline constexpr Duration kToleratedError = 1s;

// A few hosts can move a node's estimate by this much, so it is no more than os::time_between() ignores.
inline bool clocks_agree(Duration one, Duration other) { return std::chrono::abs(one - other) <= 10ms; }

// Corrects a time that is `known`. It follows the readings that agree with it, and goes further only as far
// as most of all the `hosts` have gone, so those that have not answered count against a change.
Duration corrected_time(Duration known, std::vector<Duration> readings, std::size_t hosts);

// The time was somewhere between these two.
struct TimeBounds {
  Duration earliest;
  Duration latest;
};

// Where the median of all the `hosts` lies, whatever the other clocks say. That takes readings of most of
// them.
std::optional<TimeBounds> bounds_of_median(const std::vector<TimeBounds>& readings, std::size_t hosts);

// The best guess of a node that has just started. Between two middle readings it takes the earlier, which
// expires nothing early, unless the cluster is known to have `passed` that. Without such knowledge it takes
// the one nearer its `own`.
Duration guessed_time(std::vector<Duration> readings, Duration own, std::optional<Duration> passed);

// Whether the median of all the `hosts` is known to within a second, whatever the clocks of the others say.
bool settles_median(std::vector<Duration> readings, std::size_t hosts);

// Whether most of the readings, and half of all the `hosts`, agree with a guess. It is then right unless half
// of all clocks are wrong.
bool half_back(Duration guess, const std::vector<Duration>& readings, std::size_t hosts);

// Whether a guess is the best to be had. It is if all hosts have answered. Otherwise it must not have
// `passed`, and each host that disputes it must give a time that has, or be ahead of a guess that half back.
// Two hosts that once agreed and now differ wait for the wrong one to be set right.
bool can_tell_time(Duration guess, const std::vector<Duration>& readings, std::size_t hosts,
                   std::optional<Duration> passed);

}  // namespace quorate::cluster
