// Words of the log for which programs wait.
#pragma once

#include <string_view>

namespace quorate::os {

inline constexpr std::string_view kIsListening = "is listening on";  // A node or gateway has opened its port.

}  // namespace quorate::os
