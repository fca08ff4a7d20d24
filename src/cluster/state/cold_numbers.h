// The ballot number at which a cold renewal or a recovery goes on (R2, D3).
#pragma once

#include <cstdint>

#include "base/random.h"

namespace quorate::cluster {

// A cluster counts its cold renewals in millions of ballot numbers, until it is first recovered, or
// renewed by folders that prove nothing.
inline constexpr std::uint64_t kBallotsPerColdStart = 1'000'000;
constexpr std::uint64_t million_of(std::uint64_t number) { return number - number % kBallotsPerColdStart; }

// From then on they follow the clock, in hundredths of a second since 1970. Two sides that never speak have
// nothing else in common. A million would be three hours of it, so one reboot would outrun a later recovery.
inline constexpr std::uint64_t kFirstClockNumber = 176'722'560'000;  // The start of 2026.
inline constexpr std::uint64_t kLeastColdStep = 100;
// A cluster that has never been recovered follows a slow clock instead. That begins here and
// never reaches kFirstClockNumber, so the first recovery passes these numbers however wrong the clocks were.
inline constexpr std::uint64_t kFirstSlowNumber = 1000 * kBallotsPerColdStart;

// Whether a roll with that number says where its last cold renewal began, in Roll::cold_from.
constexpr bool follows_clock(std::uint64_t number) { return number >= kFirstSlowNumber; }

// Each is above `top`, the highest number that is known.
std::uint64_t number_for_cold_renewal(std::uint64_t top, std::uint64_t unix_ms, Random& random);
std::uint64_t number_for_unproved_renewal(std::uint64_t top, std::uint64_t unix_ms, Random& random);
std::uint64_t number_for_recovery(std::uint64_t top, std::uint64_t unix_ms, Random& random);

// D6. After a recovery, cold renewals follow a slow clock that begins at `from`, and only as far as `sure`,
// which the right clock of any later recovery has passed.
std::uint64_t slow_number_since(std::uint64_t from, std::uint64_t unix_ms);
std::uint64_t number_since_recovery(std::uint64_t top, std::uint64_t from, std::uint64_t sure,
                                    std::uint64_t unix_ms, Random& random);

}  // namespace quorate::cluster
