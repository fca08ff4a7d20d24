// Words of the log for which programs wait.
#pragma once

#include <string_view>

namespace quorate::log_words {

inline constexpr std::string_view kIsListening = "is listening on";  // A node or gateway has opened its port.
inline constexpr std::string_view kIsNeeded = "cannot do without it";  // A node puts off its stop.

}  // namespace quorate::log_words
