#include "cluster/state/cold_numbers.h"

#include "base/testing.h"
#include "cluster/state/record.h"

namespace quorate::cluster {
namespace {

// The start of 2200. Whatever a clock says, epochs stay below 2^53, which Lua and JavaScript hold exactly.
constexpr std::uint64_t kLastClockNumber = 725'811'840'000;
static_assert((kLastClockNumber + 100'000 * kBallotsPerColdStart) * kMaxShards < 1ULL << 53);
// A clock that is further behind the numbers, by 17 minutes, says nothing of those that the voters forgot.
constexpr std::uint64_t kLongestLead = 100'000;

std::uint64_t clock_number(std::uint64_t unix_ms) {
  return std::clamp(unix_ms / 10, kFirstClockNumber, kLastClockNumber);
}

}  // namespace

std::uint64_t number_for_cold_renewal(std::uint64_t top, ProtocolLevel level, std::uint64_t unix_ms,
                                      Random& random) {
  const std::uint64_t clock = clock_number(unix_ms);
  const bool clock_is_of_use = clock == unix_ms / 10 && clock + kLongestLead >= top;
  if (follows_clock(top, level) && clock_is_of_use && !QUORATE_BROKEN("D3_cold_by_clock"))
    return next_open_number(std::max(clock, top + kLeastColdStep + random.below(kLeastColdStep)));
  return next_open_number(million_of(top) + kBallotsPerColdStart + random.below(kBallotsPerColdStart / 2));
}

std::uint64_t number_for_recovery(std::uint64_t top, ProtocolLevel level, std::uint64_t unix_ms,
                                  Random& random) {
  const std::uint64_t clock = QUORATE_BROKEN("D3_clock") ? kFirstClockNumber : clock_number(unix_ms);
  return std::max(clock, number_for_cold_renewal(top, level, unix_ms, random));
}

}  // namespace quorate::cluster
