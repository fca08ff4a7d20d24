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
constexpr std::uint64_t kStepWithoutClock = 10'000;  // It is under two minutes, so the clock catches up.
constexpr std::uint64_t kUsualLead = 1000;           // Ten seconds, after a few cold renewals in a row.
constexpr std::uint64_t kColdRenewalsMissed = 1000;
constexpr std::uint64_t kSlowerBy = 4;

std::uint64_t clock_number(std::uint64_t unix_ms) {
  return std::clamp(unix_ms / 10, kFirstClockNumber, kLastClockNumber);
}

constexpr std::uint64_t slowed(std::uint64_t number) {
  return kFirstSlowNumber + (number - kFirstClockNumber) / kSlowerBy;
}
static_assert(slowed(kLastClockNumber) + 1'000'000 * 2 * kStepWithoutClock < kFirstClockNumber);

// By the clock that the numbers from `top` on follow.
std::uint64_t clock_number_after(std::uint64_t top, std::uint64_t unix_ms) {
  return top < kFirstClockNumber ? slowed(clock_number(unix_ms)) : clock_number(unix_ms);
}

bool is_behind(std::uint64_t unix_ms, std::uint64_t top, std::uint64_t lead) {
  return clock_number(unix_ms) != unix_ms / 10 || clock_number_after(top, unix_ms) + lead < top;
}

}  // namespace

std::uint64_t number_for_cold_renewal(std::uint64_t top, std::uint64_t unix_ms, Random& random) {
  if (follows_clock(top) && !QUORATE_BROKEN("D3_cold_by_clock")) {
    const std::uint64_t step = is_behind(unix_ms, top, kLongestLead) ? kStepWithoutClock : kLeastColdStep;
    return next_open_number(std::max(clock_number_after(top, unix_ms), top + step + random.below(step)));
  }
  return next_open_number(million_of(top) + kBallotsPerColdStart + random.below(kBallotsPerColdStart / 2));
}

std::uint64_t number_for_unproved_renewal(std::uint64_t top, std::uint64_t unix_ms, Random& random) {
  const bool plausible = clock_number(unix_ms) == unix_ms / 10;
  return std::max(number_for_cold_renewal(top, unix_ms, random),
                  plausible ? next_open_number(clock_number_after(top, unix_ms)) : 0);
}

std::uint64_t number_for_recovery(std::uint64_t top, std::uint64_t unix_ms, Random& random) {
  const std::uint64_t clock = QUORATE_BROKEN("D3_clock") ? kFirstClockNumber : clock_number(unix_ms);
  const std::uint64_t next = number_for_cold_renewal(top, unix_ms, random);
  if (top < kFirstClockNumber || !is_behind(unix_ms, top, kUsualLead)) return std::max(clock, next);
  // A clock is wrong, or once was. The other side's numbers lead it too, so only a margin can pass them.
  const std::uint64_t step = follows_clock(top) ? kStepWithoutClock : kBallotsPerColdStart;
  return next + kColdRenewalsMissed * 2 * step;
}

std::uint64_t slow_number_since(std::uint64_t from, std::uint64_t unix_ms) {
  const std::uint64_t clock = clock_number(unix_ms);
  return clock < from ? clock : from + (clock - from) / kSlowerBy;
}

std::uint64_t number_since_recovery(std::uint64_t top, std::uint64_t from, std::uint64_t sure,
                                    std::uint64_t unix_ms, Random& random) {
  if (QUORATE_BROKEN("D6_sure") || QUORATE_BROKEN("D3_cold_by_clock"))
    return number_for_cold_renewal(top, unix_ms, random);
  const auto after_top = [&](std::uint64_t step) { return top + step + random.below(step); };
  const std::uint64_t wanted =
      is_behind(unix_ms, top, kLongestLead) ? after_top(kStepWithoutClock) : slow_number_since(from, unix_ms);
  return next_open_number(std::max(after_top(kLeastColdStep), std::min(wanted, sure)));
}

}  // namespace quorate::cluster
