// Times and spans of time, as people type and read them.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>

namespace quorate::tools {

using Millis = std::int64_t;  // A span, or a time as the span since 1970.

std::string shown_time(Millis time);  // "2027-01-06T12:00:00.250Z"

// These throw std::invalid_argument. A span is like "90s", "1h30m" or "2 days".
Millis parse_span(std::string_view typed);
// A date and time, in this machine's zone unless it names one; seconds or milliseconds since 1970; or a span
// and "ago". Digits past the millisecond are dropped.
Millis parse_time(std::string_view typed, Millis now);

}  // namespace quorate::tools
